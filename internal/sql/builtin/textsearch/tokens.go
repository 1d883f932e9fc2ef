package textsearch

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/words"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// kind groups the types of token of PostgreSQL's default parser. The first three are indexed.
type kind uint8

const (
	plain kind = iota // only letters and hyphens
	other
	number
	blank
	tag
	markup // an entity, or the scheme of a URL
)

type token struct {
	text string
	kind kind
	// compound is set on a URL or a hyphenated word, whose parts follow it.
	compound bool
}

// tokenizer finds the tokens of that parser. Its
// methods take and give offsets in the text. One that looks for a form gives 0 if it is not there.
type tokenizer struct {
	text  string
	style *value.Style
	emit  func(token)
	// hidden is set inside a script or a style sheet.
	hidden bool
	// steps counts down. A form that fails may have read far ahead.
	steps int
}

// class is a set of kinds of character.
type class uint8

const (
	latin class = 1 << iota // the letters of ASCII
	foreign
	digit
	mark // goes on with a word, and cannot start one
	space

	letter = latin | foreign
	alnum  = letter | digit
)

func (t *tokenizer) classAt(i int) (c class, size int) {
	t.steps--
	if i >= len(t.text) {
		return 0, 0
	}
	r, size := rune(t.text[i]), 1
	if r >= utf8.RuneSelf {
		r, size = utf8.DecodeRuneInString(t.text[i:])
	}
	switch {
	case r < utf8.RuneSelf && words.IsLetter(r):
		return latin, size
	case words.IsDigit(r):
		return digit, size
	case words.IsSpace(r, t.style.Alphabet):
		return space, size
	case r < utf8.RuneSelf:
		return 0, size
	case t.style.Alphabet == value.ASCIIAlphabet || words.IsLetter(r):
		return foreign, size
	case unicode.In(r, unicode.Mn, unicode.Me) || strings.ContainsRune(spacingMarks, r) || t.style.Since(16) && unicode.Is(unicode.Cf, r):
		return mark, size
	default:
		return 0, size
	}
}

// spacingMarks go on with a word, though they have a width and are no letters.
const spacingMarks = "\u0f3e\u0f3f\u1b44\u1baa\ua953"

func (t *tokenizer) is(i int, want class) bool {
	c, _ := t.classAt(i)
	return c&want != 0
}

// at reports whether the character at i is one of some.
func (t *tokenizer) at(i int, chars string) bool {
	return i < len(t.text) && strings.IndexByte(chars, t.text[i]) >= 0
}

// run passes over characters of some classes, and some others.
func (t *tokenizer) run(i int, of class, others string) (end int, seen class) {
	for {
		c, size := t.classAt(i)
		if c&of == 0 && !t.at(i, others) {
			return i, seen
		}
		i, seen = i+size, seen|c
	}
}

func (t *tokenizer) skip(i int, of class, others string) int {
	end, _ := t.run(i, of, others)
	return end
}

// tokenize gives the steps that are left. Without any, it has not reached the end.
func (t *tokenizer) tokenize() int {
	for i := 0; i < len(t.text) && t.steps > 0; {
		i = t.token(i)
	}
	return t.steps
}

func (t *tokenizer) token(i int) (end int) {
	switch c, _ := t.classAt(i); {
	case t.at(i, "<"):
		if end = t.tag(i); end == lost {
			return len(t.text)
		}
		t.take(i, end, tag)
	case t.hidden:
	case c == latin:
		return t.fromLatin(i)
	case c == foreign:
		return t.word(i)
	case c == digit:
		return t.fromDigit(i)
	case t.at(i, "+-") && t.is(i+1, digit):
		if end, version := t.number(t.skip(i+1, digit, "")); !version {
			return t.take(i, end, number)
		}
	case t.at(i, "&"):
		end = t.take(i, t.entity(i), markup)
	case t.at(i, "~/."):
		end = t.take(i, t.path(i), other)
	}
	if end > 0 {
		return end
	}
	return t.take(i, t.blank(i), blank)
}

// take emits a token, if it was found.
func (t *tokenizer) take(start, end int, k kind) int {
	if end > 0 {
		t.emit(token{text: t.text[start:end], kind: k})
	}
	return end
}

func (t *tokenizer) blank(i int) int {
	_, size := t.classAt(i)
	for i += size; i < len(t.text) && !t.at(i, "<"); i += size {
		var c class
		if c, size = t.classAt(i); !t.hidden && (c&alnum != 0 || t.at(i, "-+&/")) {
			break
		}
	}
	return i
}

func (t *tokenizer) fromLatin(start int) int {
	i := t.skip(start, latin, "")
	if end := t.address(start, i); end > 0 {
		return end
	} else if strings.HasPrefix(t.text[i:], "://") {
		return t.take(start, i+len("://"), markup)
	}
	return t.word(start)
}

func (t *tokenizer) fromDigit(start int) int {
	i := t.skip(start, digit, "")
	if end := t.exponent(i); end > 0 {
		return t.take(start, end, number)
	} else if end = t.address(start, i); end > 0 {
		return end
	} else if t.is(i, letter|mark) {
		return t.word(start)
	} else if t.at(i, "/") && t.path(i) > 0 {
		return t.take(start, t.path(i), other)
	}
	end, _ := t.number(i)
	return t.take(start, end, number)
}

// number reads what may follow the first digits. A version has two points or more.
func (t *tokenizer) number(i int) (end int, version bool) {
	points := 0
	for ; t.at(i, ".") && t.is(i+1, digit); points++ {
		i = t.skip(i+1, digit, "")
	}
	if points > 1 {
		return i, true
	}
	return max(i, t.exponent(i)), false
}

func (t *tokenizer) exponent(i int) int {
	if !t.at(i, "eE") {
		return 0
	}
	if i++; t.at(i, "+-") {
		i++
	}
	if !t.is(i, digit) {
		return 0
	}
	return t.skip(i, digit, "")
}

// word reads letters and digits, and any longer form that they begin.
func (t *tokenizer) word(start int) int {
	i, seen := t.run(start, alnum|mark, "")
	if seen == latin || seen&digit != 0 {
		end := 0
		switch {
		case t.at(i, "@"):
			end = t.mailHost(i + 1)
		case t.at(i, "/"):
			end = t.path(i)
		case t.at(i, ".") && t.startsName(i+1):
			end = t.restOfPath(i + 1)
		}
		if end > 0 {
			return t.take(start, end, other)
		}
	}
	end := i
	for t.at(end, "-") && t.startsPart(end+1) {
		var more class
		end, more = t.run(end+1, alnum|mark, "")
		seen |= more
	}
	if t.emit(token{t.text[start:end], wordKind(seen), end > i}); end > i {
		return t.parts(start)
	}
	return end
}

func wordKind(seen class) kind {
	if seen&digit != 0 {
		return other
	}
	return plain
}

// startsPart reports whether what follows a hyphen is more than a number.
func (t *tokenizer) startsPart(i int) bool {
	return t.is(i, letter) || t.is(i, digit) && t.is(t.skip(i, digit, ""), letter|mark)
}

// parts emits those of a hyphenated word. A hyphen after the last one is no sign.
func (t *tokenizer) parts(i int) int {
	for t.startsPart(i) {
		end, seen := t.run(i, alnum|mark, "")
		if t.take(i, end, wordKind(seen)); !t.at(end, "-") || !t.is(end+1, alnum|mark) {
			return end
		}
		i = t.take(end, end+1, blank)
	}
	return i
}
