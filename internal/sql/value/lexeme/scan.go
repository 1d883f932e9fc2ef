package lexeme

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// scanner reads what vectors and queries have in common. After an error it is at the end of its text.
type scanner struct {
	rest, kind string
	// isSpace judges characters beyond ASCII. Without it, one that some locale takes for a space is refused.
	isSpace func(rune) bool
	err     error
}

func (s *scanner) fail(err error) {
	s.rest = ""
	if s.err == nil {
		s.err = err
	}
}

func (s *scanner) malformed() { s.fail(sqlerr.New(sqlerr.SyntaxError, "syntax error in %s", s.kind)) }

func (s *scanner) checkLength(word string, longest int) {
	if len(word) > longest {
		s.fail(sqlerr.New(sqlerr.ProgramLimitExceeded, "word is too long in %s", s.kind))
	}
}

func (s *scanner) take(c byte) bool {
	found := s.rest != "" && s.rest[0] == c
	if found {
		s.rest = s.rest[1:]
	}
	return found
}

func (s *scanner) next() string {
	_, size := utf8.DecodeRuneInString(s.rest)
	char := s.rest[:size]
	s.rest = s.rest[size:]
	return char
}

func (s *scanner) digits() string {
	rest := strings.TrimLeft(s.rest, "0123456789")
	digits := s.rest[:len(s.rest)-len(rest)]
	s.rest = rest
	return digits
}

func (s *scanner) atSpace() bool {
	r, _ := utf8.DecodeRuneInString(s.rest)
	switch {
	case r < utf8.RuneSelf || !unicode.IsSpace(r):
		return unicode.IsSpace(r)
	case s.isSpace != nil:
		return s.isSpace(r)
	}
	s.fail(sqlerr.Unsupported("the space %U outside quotes in a %s", r, s.kind))
	return true
}

func (s *scanner) skipSpace() {
	for s.atSpace() {
		s.next()
	}
}

// word reads one that is quoted, or that ends before a space, a colon or one of some other characters.
func (s *scanner) word(enders string) string {
	var word []byte
	quoted := s.take('\'')
	for quoted || s.rest != "" && !s.atSpace() && (s.rest[0] != ':' || len(word) == 0) && strings.IndexByte(enders, s.rest[0]) < 0 {
		if quoted && s.take('\'') && !strings.HasPrefix(s.rest, "'") {
			break
		}
		if s.take('\\'); s.rest == "" {
			word = nil
			break
		}
		word = append(word, s.next()...)
	}
	if len(word) == 0 {
		s.malformed()
	}
	return string(word)
}
