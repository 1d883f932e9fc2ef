package collation

import (
	"bytes"
	"compress/gzip"
	"embed"
	"fmt"
	"io"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

//go:generate go run icu_generate.go

// icuData holds ICU's collation weights, so that a node needs no ICU and all nodes agree. Each release's file has a
// section for each locale, root first, with the sequences that differ from root. A section is a
// name, then records, then an empty field. A record is a sequence of characters and its weights at
// three levels. Every field ends with a zero byte. A name that starts with "!" marks a locale with
// settings beyond weights, such as another order of scripts.
//
// The weights derive from the Unicode CLDR, under the Unicode License v3.
//
//go:embed icu*.gz
var icuData embed.FS

// icuRelease is how a database's ICU orders text and changes case.
type icuRelease struct {
	// table is the release whose built-in weights are used.
	table   int
	unicode value.Unicode
	// words has the marks for how it finds them.
	words string
	// unsure is set if those are another release's. It matches the characters whose place may differ.
	unsure func(r rune, listed bool) bool
}

// icuReleases has them by the version of their root collation. That is the same for releases with one
// order, but for 72 and 73, so the setup marks 73's.
var icuReleases = map[string]icuRelease{
	"153.80": {table: 60, unicode: 100},
	"153.88": {table: 60, unicode: 110, unsure: func(r rune, listed bool) bool { // Releases 62 and 63. These five moved by 64.
		return !listed || strings.ContainsRune("\u166d\u31ac\U00010a32\U00010a33\U000111c9", r)
	}},
	"153.97":     {table: 64, unicode: 120},
	"153.14":     {table: 67, unicode: 130},
	"153.112":    {table: 70, unicode: 140},
	"153.120":    {table: 72, words: colonEndsWords + atIsLetter},
	"153.120.73": {table: 73, words: colonEndsWords},
	"153.121":    {table: 75, unicode: 151, words: colonEndsWords},
	"153.128":    {table: 76, unicode: 160, words: colonEndsWords},
	"153.136":    {table: 78, unicode: 170},
	"":           {table: 78}, // The stand-in has no ICU.
}

// lastICU is the latest release that has a table.
const lastICU = 78

func icuReleaseOf(version string) icuRelease {
	release, known := icuReleases[version]
	switch major, minor := parseVersion(version); {
	case known:
		return release
	case major < 153 || major == 153 && minor > 32 && minor < 80:
		return icuRelease{table: 60, unicode: 100, unsure: func(r rune, _ bool) bool { return r >= utf8.RuneSelf }}
	default:
		return icuRelease{table: lastICU, unicode: 170, unsure: func(_ rune, listed bool) bool { return !listed }}
	}
}

const levels = 3

type weights [levels]string

// icuTable is the weights of one locale.
type icuTable struct {
	sequences map[string]weights
	// starts holds the proper prefixes of the sequences with several characters.
	starts map[string]bool
	ascii  [utf8.RuneSelf]*weights // those that start no longer sequence
	root   *icuTable
	// numeric orders runs of digits by their values.
	numeric bool
}

// icuTables gives, for a release, the table of each locale by its name in lower case, or nil if it is not supported.
var icuTables = func() map[int]func() map[string]*icuTable {
	releases := map[int]func() map[string]*icuTable{}
	for _, release := range icuReleases {
		releases[release.table] = sync.OnceValue(func() map[string]*icuTable { return readICU(release.table) })
	}
	return releases
}()

func readICU(release int) map[string]*icuTable {
	packed, _ := icuData.ReadFile(fmt.Sprintf("icu%d.gz", release)) // The tests read the same bytes.
	reader, _ := gzip.NewReader(bytes.NewReader(packed))
	content, _ := io.ReadAll(reader)
	rest := string(content)
	next := func() (field string) {
		field, rest, _ = strings.Cut(rest, "\x00")
		return field
	}
	tables := map[string]*icuTable{}
	for rest != "" {
		name, unsupported := strings.CutPrefix(next(), "!")
		t := &icuTable{sequences: map[string]weights{}, starts: map[string]bool{}, root: tables["root"]}
		for sequence := next(); sequence != ""; sequence = next() {
			t.sequences[sequence] = weights{next(), next(), next()}
			for i := range sequence {
				t.starts[sequence[:i]] = true
			}
		}
		for c := range t.ascii {
			if w, _ := t.find(string(rune(c))); !t.continues(string(rune(c))) {
				t.ascii[c] = &w
			}
		}
		tables[name] = t
		if unsupported {
			tables[name] = nil
		}
	}
	tables["und"] = tables["root"]
	return tables
}

// icuWeights accepts a language with an optional script and region, and no keyword but that for numeric order.
func icuWeights(release icuRelease, locale string) (KeyFunc, error) {
	name := strings.ToLower(strings.ReplaceAll(strings.TrimSuffix(locale, ".UTF-8"), "-", "_"))
	numeric := numericKeyword.MatchString(name)
	name = numericKeyword.ReplaceAllString(name, "")
	if name == "" && numeric {
		name = "root"
	}
	plain := !strings.ContainsAny(name, "@.") && !strings.Contains(name, "_u_") && strings.Count(name, "_") <= 2
	for plain {
		t, listed := icuTables[release.table]()[name]
		if t != nil && numeric {
			t = new(*t)
			t.numeric = true
		}
		if t != nil && release.unsure == nil {
			return t.appendWeights, nil
		} else if t != nil {
			return refusing(t.appendWeights, "under the database's release of ICU", func(r rune) bool {
				_, listed := t.find(string(r))
				return release.unsure(r, listed || unicode.Is(unicode.Co, r))
			}), nil
		}
		end := strings.LastIndexByte(name, '_')
		name, plain = name[:max(end, 0)], !listed && end > 0
	}
	return nil, sqlerr.Unsupported("ordering text in the ICU locale %q", locale)
}

func (t *icuTable) find(sequence string) (weights, bool) {
	if w, found := t.sequences[sequence]; found || t.root == nil {
		return w, found
	}
	return t.root.find(sequence)
}

func (t *icuTable) continues(prefix string) bool {
	return t.starts[prefix] || t.root != nil && t.root.starts[prefix]
}

// longest finds the longest listed sequence that begins the text.
func (t *icuTable) longest(text string) (w weights, length int) {
	r, end := utf8.DecodeRuneInString(text)
	w, found := t.find(text[:end])
	if !found { // An unassigned character follows all others, in the order of its number.
		w = weights{string([]byte{0xfe, byte(2 + r>>14), byte(2 + r>>7&0x7f), byte(2 + r&0x7f)}), "\x05", "\x05"}
	}
	for length = end; end < len(text) && t.continues(text[:end]); {
		_, size := utf8.DecodeRuneInString(text[end:])
		end += size
		if longer, found := t.find(text[:end]); found {
			w, length = longer, end
		}
	}
	return w, length
}

// skipsMark reports whether a sequence could also continue past a combining mark that follows it.
func (t *icuTable) skipsMark(sequence, rest string) bool {
	for i, r := range rest {
		if r < utf8.RuneSelf || norm.NFD.PropertiesString(rest[i:]).LeadCCC() == 0 {
			break
		}
		if _, found := t.find(sequence + string(r)); i > 0 && found {
			return true
		}
	}
	return false
}

func (t *icuTable) appendWeights(dst []byte, text string) ([]byte, error) {
	var secondaryScratch, tertiaryScratch [128]byte
	secondary, tertiary := append(secondaryScratch[:0], 1), append(tertiaryScratch[:0], 1)
	limit := value.MaxBytes + 8*len(text) // One character may have the weights of 18.
	for text != "" {
		if len(dst)+len(secondary)+len(tertiary) > limit {
			return nil, value.ErrTooLarge
		}
		var w weights
		length := 1
		if t.numeric && startsWithNumber(text) {
			w, length = t.numberWeights(text)
			if length == 0 {
				return nil, errNumber
			}
		} else if c := text[0]; c < utf8.RuneSelf && t.ascii[c] != nil {
			w = *t.ascii[c]
		} else if w, length = t.longest(text); t.continues(text[:length]) && t.skipsMark(text[:length], text[length:]) {
			return nil, sqlerr.Unsupported("ordering text with this run of combining marks in an ICU locale")
		}
		dst, secondary, tertiary = append(dst, w[0]...), append(secondary, w[1]...), append(tertiary, w[2]...)
		text = text[length:]
	}
	return append(append(dst, secondary...), tertiary...), nil
}
