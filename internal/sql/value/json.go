package value

import (
	"encoding/json"
	"iter"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const untranslatableCharacter sqlerr.Code = "22P05"

// Document is valid JSON text without space around it. Both json and jsonb are held as text, so
// printing one is a copy, and a part of one is a substring.
type Document string

// JSON makes a json value from valid text.
func JSON(text string) Value { return Value{kind: KindJSON, s: text} }

// JSONB makes a jsonb value from text that is already normalised, such as a part of another.
func JSONB(text Document) Value { return Value{kind: KindJSONB, s: string(text)} }

// Document is the content of a json or jsonb value.
func (v Value) Document() Document { return Document(trimSpace(v.s)) }

// checkJSON also bounds nesting, at maxTreeDepth.
func checkJSON(text string) error {
	if json.Valid([]byte(text)) {
		return nil
	}
	switch valid, tooDeep := validDeepJSON(text); {
	case tooDeep:
		return sqlerr.New("54001", "json nests more than %d levels deep", maxTreeDepth)
	case !valid:
		return sqlerr.New(sqlerr.InvalidText, "invalid input syntax for type json")
	}
	return nil
}

// validDeepJSON checks text that nests deeper than encoding/json allows, as a row in PostgreSQL may.
// It checks a band of levels at a time, with "[]" in the place of what lies below.
func validDeepJSON(text string) (valid, tooDeep bool) {
	const band = 5000
	bands, depth := make([][]byte, 1), 0
	quoted, escaped := false, false
	for _, c := range []byte(text) {
		if !quoted && (c == '[' || c == '{') {
			if depth++; depth > maxTreeDepth {
				return false, true
			} else if depth%band == 0 {
				bands = append(bands, nil)
			}
		}
		top := len(bands) - 1
		bands[top] = append(bands[top], c)
		if !quoted && (c == ']' || c == '}') {
			if depth == 0 || depth%band == 0 && !json.Valid(bands[top]) {
				return false, false
			} else if depth%band == 0 {
				bands = append(bands[:top-1], append(bands[top-1], "[]"...))
			}
			depth--
		}
		quoted, escaped = quoted != (c == '"' && !escaped), quoted && c == '\\' && !escaped
	}
	return depth == 0 && json.Valid(bands[0]), false
}

// The types of a Document, as jsonb_typeof names them.
const (
	JSONNull    = "null"
	JSONString  = "string"
	JSONNumber  = "number"
	JSONBoolean = "boolean"
	JSONArray   = "array"
	JSONObject  = "object"
)

// Type is one of the constants above.
func (d Document) Type() string {
	switch d[0] {
	case '{':
		return JSONObject
	case '[':
		return JSONArray
	case '"':
		return JSONString
	case 'n':
		return JSONNull
	case 't', 'f':
		return JSONBoolean
	default:
		return JSONNumber
	}
}

// Items yields the children of an array or object, each with its quoted key if it has one.
// A scalar has none.
func (d Document) Items() iter.Seq2[Document, Document] {
	return func(yield func(key, item Document) bool) {
		if d[0] != '{' && d[0] != '[' {
			return
		}
		for rest := skipPunctuation(string(d[1:])); len(rest) > 1; {
			var key, item Document
			if d[0] == '{' {
				key, rest = cutDocument(rest)
			}
			if item, rest = cutDocument(rest); !yield(key, item) {
				return
			}
		}
	}
}

func skipPunctuation(s string) string {
	for s != "" && (s[0] <= ' ' || s[0] == ',' || s[0] == ':') {
		s = s[1:]
	}
	return s
}

// cutDocument splits off the first value, and the punctuation after it.
func cutDocument(s string) (d Document, rest string) {
	end, depth := 0, 0
	for end == 0 || depth > 0 {
		switch c := s[end]; {
		case c == '"':
			for end++; s[end] != '"'; end++ {
				if s[end] == '\\' {
					end++
				}
			}
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		case depth == 0:
			for end+1 < len(s) && s[end+1] > ' ' && s[end+1] != ',' && s[end+1] != ']' && s[end+1] != '}' {
				end++
			}
		}
		end++
	}
	return Document(s[:end]), skipPunctuation(s[end:])
}

// Unquote is the content of a string. It fails for escapes that text cannot hold, which only a
// json value can have.
func (d Document) Unquote() (string, error) {
	s := string(d[1 : len(d)-1])
	if strings.IndexByte(s, '\\') < 0 {
		return s, nil
	}
	text := make([]byte, 0, len(s))
	for {
		plain, rest, escaped := strings.Cut(s, `\`)
		text = append(text, plain...)
		if !escaped {
			return string(text), nil
		}
		if rest[0] != 'u' {
			text, s = append(text, "\"\\/\b\f\n\r\t"[strings.IndexByte(`"\/bfnrt`, rest[0])]), rest[1:]
			continue
		}
		r, after, err := cutCodePoint(rest)
		if err != nil {
			return "", err
		}
		text, s = utf8.AppendRune(text, r), after
	}
}

// CheckEscapes fails as Unquote would for any string of a json value. PostgreSQL reads them all to
// take out one part.
func (v Value) CheckEscapes() (err error) {
	if v.kind != KindJSON {
		return nil
	}
	for rest := v.s; err == nil; {
		var escaped bool
		switch _, rest, escaped = strings.Cut(rest, `\`); {
		case !escaped:
			return nil
		case rest[0] == 'u':
			_, rest, err = cutCodePoint(rest)
		default:
			rest = rest[1:]
		}
	}
	return err
}

// cutCodePoint reads uXXXX, and the escape after it if they are a surrogate pair.
func cutCodePoint(s string) (r rune, rest string, err error) {
	first, _ := strconv.ParseUint(s[1:5], 16, 16)
	switch r, rest = rune(first), s[5:]; {
	case r == 0:
		return 0, "", sqlerr.New(untranslatableCharacter, "unsupported Unicode escape sequence")
	case !utf16.IsSurrogate(r):
		return r, rest, nil
	case strings.HasPrefix(rest, `\u`):
		second, _ := strconv.ParseUint(rest[2:6], 16, 16)
		if r = utf16.DecodeRune(r, rune(second)); r != utf8.RuneError {
			return r, rest[6:], nil
		}
	}
	return 0, "", sqlerr.New(sqlerr.InvalidText, "invalid input syntax for type json")
}

// AppendJSONString quotes text as PostgreSQL does.
func AppendJSONString(dst []byte, s string) []byte {
	dst = append(dst, '"')
	start := 0
	for i := range len(s) {
		if c := s[i]; c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst, start = append(dst, s[start:i]...), i+1
		if short := strings.IndexByte("\"\\\b\f\n\r\t", s[i]); short >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[short])
		} else {
			dst = appendHex(append(dst, `\u00`...), s[i:i+1])
		}
	}
	return append(append(dst, s[start:]...), '"')
}
