package textsearch

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file finds XML's tags, comments and entities, which are not indexed.

// lost stands for the end of a tag of which no token is left.
const lost = -1

func (t *tokenizer) entity(start int) int {
	first, of, others := start+1, alnum, ":_.-"
	switch {
	case t.at(first, "#") && t.at(first+1, "xX"):
		first, of, others = first+2, digit, "abcdefABCDEF"
	case t.at(first, "#"):
		first, of, others = first+1, digit, ""
	case !t.is(first, latin) && !t.at(first, ":_"):
		return 0
	}
	if end := t.skip(first, of, others); end > first && t.at(end, ";") {
		return end + 1
	}
	return 0
}

func (t *tokenizer) tag(start int) int {
	switch i := start + 1; {
	case strings.HasPrefix(t.text[i:], "!--"):
		length := strings.Index(t.text[i+3:], "-->")
		if length < 0 {
			t.steps -= len(t.text) - i
			return 0
		}
		return i + 3 + length + 3
	case t.at(i, "!") && t.at(i+1, "dD"), t.at(i, "?") && t.at(i+1, "x"):
		return t.attributes(start, i+2)
	case t.at(i, "/") && t.is(i+1, latin), t.is(i, latin), t.at(i, ":_"):
		if i = t.skip(i+1, alnum, ":_.-"); strings.HasPrefix(t.text[i:], "/>") {
			return i + 2
		} else if t.at(i, ">") || t.is(i, space) {
			return t.attributes(start, i)
		}
	}
	return 0
}

// attributes reads the rest of a tag. A script or a style sheet begins or ends with the tag's name,
// even if the rest turns out to be malformed.
func (t *tokenizer) attributes(start, i int) int {
	switch value.ASCIIFolding.Lower(t.text[start+1 : i]) {
	case "script", "style":
		t.hidden = true
	case "/script", "/style":
		t.hidden = false
	}
	for {
		switch i = t.skip(i, latin|digit|space, "=-_#/:.&?%~"); {
		case t.at(i, ">"):
			return i + 1
		case !t.at(i, `'"`):
			return 0
		}
		if i = t.quoted(i); i == 0 || i == lost {
			return i
		}
	}
}

// quoted reads an attribute's value. PostgreSQL takes no escape right after another, and loses the
// whole tag's text if that ends with one.
func (t *tokenizer) quoted(start int) int {
	escaped := false
	for i := start + 1; i < len(t.text); {
		if t.text[i] == t.text[start] {
			return i + 1
		}
		if escaped = !escaped && t.text[i] == '\\' && i+1 < len(t.text); escaped {
			i++
		}
		_, size := t.classAt(i)
		i += size
	}
	if escaped {
		return lost
	}
	return 0
}
