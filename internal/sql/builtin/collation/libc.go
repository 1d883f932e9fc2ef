package collation

// #include <locale.h>
// #include <string.h>
// #ifdef __APPLE__
// #include <xlocale.h>
// #endif
// #ifdef __GLIBC__
// #include <gnu/libc-version.h>
// #else
// static const char *gnu_get_libc_version(void) { return ""; }
// #endif
//
// static locale_t open_locale(const char *name) { return newlocale(LC_COLLATE_MASK, name, (locale_t)0); }
import "C"

import (
	"bytes"
	"regexp"
	"slices"
	"sync"
	"unicode/utf8"
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// libcName keeps a name from being a path, and from asking for another encoding.
var libcName = regexp.MustCompile(`^[a-z]{2,3}_[A-Z]{2}\.(UTF-8|utf8|UTF8|utf-8)(@[a-z]+)?$`)

// libcLocales holds the locales that were opened. They are never freed, and a machine has few.
var libcLocales = struct {
	sync.Mutex
	byName map[string]*libcLocale
}{byName: map[string]*libcLocale{}}

// libcLocale makes keys that order as this machine's strcoll does, which is what PostgreSQL calls.
//
// The keys of glibc's strxfrm nearly do. They have four levels, each ended by the byte 1. At the
// second, glibc reads each run of digits, punctuation and marks backwards, and there strcoll has two
// faults that strxfrm has not. If a letter follows the run, it skips the last element but one. If
// letters without weight precede the run, it takes all elements but the last from that many places
// earlier. So that level comes from a text that is changed in those ways.
type libcLocale struct {
	handle        C.locale_t
	asciiReadings [utf8.RuneSelf]reading
	readings      sync.Map // of the other characters
	faithful      bool
}

// reading says how the second level treats a character.
type reading byte

const (
	forward    reading = iota
	weightless         // forward too, as Chinese characters are
	backward
	unlisted // backward too, with each of its bytes as an element without weight
)

// nodeGlibc is empty under another C library.
var nodeGlibc = C.GoString(C.gnu_get_libc_version())

// libcWeights is for a database whose glibc has a version.
func libcWeights(name, version string) (KeyFunc, error) {
	switch l := openLocale(name); {
	case l == nil:
		return nil, sqlerr.New(sqlerr.FeatureNotSupported, "ordering text in the locale %q is not supported unless that locale is installed on the node", name)
	case !l.faithful:
		return nil, sqlerr.Unsupported("ordering text in the locale %q with the node's C library", name)
	default:
		weigh := func(dst []byte, text string) ([]byte, error) { return l.appendWeights(dst, text), nil }
		return acrossReleases(weigh, name, version, nodeGlibc, func(r rune) bool { return l.readingOf(r) == unlisted })
	}
}

func openLocale(name string) *libcLocale {
	libcLocales.Lock()
	defer libcLocales.Unlock()
	if l := libcLocales.byName[name]; l != nil || !libcName.MatchString(name) {
		return l
	}
	l := &libcLocale{handle: C.open_locale(cString(name))}
	if l.handle == nil {
		return nil
	}
	for c := rune(1); c < utf8.RuneSelf; c++ {
		l.asciiReadings[c] = l.probe(c)
	}
	l.faithful = l.agreesWithStrcoll()
	libcLocales.byName[name] = l
	return l
}

func cString(s string) *C.char { return (*C.char)(unsafe.Pointer(unsafe.StringData(s + "\x00"))) }

// agreesWithStrcoll checks the rule above, which another C library need not follow.
func (l *libcLocale) agreesWithStrcoll() bool {
	texts := []string{""}
	for i := 0; len(texts[i]) < 4; i++ {
		for _, c := range "1 aBé日" {
			texts = append(texts, texts[i]+string(c))
		}
	}
	slices.SortFunc(texts, func(a, b string) int { return int(C.strcoll_l(cString(a), cString(b), l.handle)) })
	return len(l.levels("a")) == 4 && slices.IsSortedFunc(texts, func(a, b string) int {
		return bytes.Compare(l.appendWeights(nil, a), l.appendWeights(nil, b))
	})
}

// levels splits the key from strxfrm, and keeps the byte that ends each level.
func (l *libcLocale) levels(text string) [][]byte {
	source := cString(text)
	for need := 10 * (len(text) + 1); ; {
		key := make([]byte, need+1)
		if need = int(C.strxfrm_l((*C.char)(unsafe.Pointer(&key[0])), source, C.size_t(len(key)), l.handle)); need < len(key) {
			return bytes.SplitAfterN(key[:need], []byte{1}, 4)
		}
	}
}

func (l *libcLocale) appendWeights(dst []byte, text string) []byte {
	levels := l.levels(text)
	if read := l.asStrcollReads(text); read != text && len(levels) > 1 {
		levels[1] = l.levels(read)[1]
	}
	for _, level := range levels {
		dst = append(dst, level...)
	}
	return dst
}

// element is a character as the second level sees it.
type element struct {
	char    rune
	reading reading
}

// nothing is read backwards and has no weight at the second level.
const nothing = '-'

func (l *libcLocale) elements(text string) []element {
	elements := make([]element, 0, len(text))
	for _, r := range text {
		e, last := element{r, l.readingOf(r)}, len(elements)-1
		if e.reading == unlisted {
			elements = append(elements, slices.Repeat([]element{{nothing, backward}}, utf8.RuneLen(r))...)
			continue
		}
		if e.reading == backward && r >= utf8.RuneSelf && last >= 0 && elements[last].reading == forward && l.contracts(elements[last].char, r) {
			e.reading = forward
		}
		elements = append(elements, e)
	}
	return elements
}

// asStrcollReads gives a text whose second level from strxfrm is the one that strcoll compares.
func (l *libcLocale) asStrcollReads(text string) string {
	elements := l.elements(text)
	read := make([]rune, len(elements))
	start, shift := 0, 0 // of the current run, and the weightless letters just before it
	for i, e := range elements {
		read[i] = e.char
		if e.reading == backward {
			if i > start { // The element before this one is not the run's last, so it may be misread.
				read[i-1] = elements[i-1-shift].char
				if i-1-shift < start {
					read[i-1] = nothing
				}
			}
			continue
		}
		if i-start >= 2 {
			read[i-2] = nothing
		}
		shift++
		if i > start || e.reading == forward {
			shift = 0
		}
		start = i + 1
	}
	return string(read)
}

func (l *libcLocale) readingOf(r rune) reading {
	if r < utf8.RuneSelf {
		return l.asciiReadings[r]
	}
	found, known := l.readings.Load(r)
	if !known {
		found = l.probe(r)
		l.readings.Store(r, found)
	}
	return found.(reading)
}

// probe puts r between two accents. If it joins their run, the second accent is read first.
func (l *libcLocale) probe(r rune) reading {
	const acute, diaeresis = "\u0301", "\u0308"
	alone, both, second := l.levels(string(r)), l.levels(acute+string(r)+"-"+diaeresis), l.levels(diaeresis)
	switch {
	case len(both) < 2 || len(second) < 2 || len(alone) < 2:
		return forward
	case both[1][0] != second[1][0] && len(alone[1]) <= 1:
		return weightless
	case both[1][0] != second[1][0]:
		return forward
	case len(alone) == 4 && len(alone[0])+len(alone[1]) == 2 && bytes.Count(alone[3], []byte{1}) > 1:
		return unlisted
	default:
		return backward
	}
}

// contracts reports whether two characters are one element, as и and a breve are.
func (l *libcLocale) contracts(a, b rune) bool {
	together, apart := l.levels(string(a)+string(b)), l.levels(string(a)+"-"+string(b))
	return !slices.EqualFunc(together[:min(len(together), 3)], apart[:min(len(apart), 3)], bytes.Equal)
}
