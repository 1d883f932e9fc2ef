// Package lexeme reads and writes tsvector and tsquery. A value of either type is held as the text
// that PostgreSQL prints for it.
package lexeme

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL's bounds on a vector.
const (
	MaxWordBytes = 2047
	MaxPlace     = 1<<14 - 1
	MaxPositions = 256

	maxVectorBytes = 1<<20 - 1
)

// ErrLongVector is the error for a vector that PostgreSQL could not hold.
var ErrLongVector = sqlerr.New(sqlerr.ProgramLimitExceeded, "string is too long for tsvector")

// Weight counts up from D to A.
type Weight uint8

const weightLetters = "DCBA"

// WeightOf reads a weight's letter, in either case.
func WeightOf(letter byte) (w Weight, ok bool) {
	i := strings.IndexByte(weightLetters, letter&^0x20)
	return Weight(max(i, 0)), i >= 0
}

// Position is where a word stands in its document, counted from 1.
type Position struct {
	Place  uint16
	Weight Weight
}

// Entry is a word and its positions, which ascend. It may have none.
type Entry struct {
	Word      string
	Positions []Position
}

// Vector is a tsvector. Its words are distinct and in byte order.
type Vector []Entry

// Text prints the vector.
func (v Vector) Text() (string, error) {
	size, printed := 0, 0
	for _, e := range v {
		size += len(e.Word)
		if len(e.Positions) > 0 {
			size += size&1 + 2 + 2*len(e.Positions)
		}
		printed += len(e.Word) + 3 + 5*len(e.Positions)
	}
	if size > maxVectorBytes {
		return "", ErrLongVector
	}
	text := make([]byte, 0, printed)
	for i, e := range v {
		if i > 0 {
			text = append(text, ' ')
		}
		text = AppendQuoted(text, e.Word)
		for j, p := range e.Positions {
			text = strconv.AppendInt(append(text, ":,"[min(j, 1)]), int64(p.Place), 10)
			if p.Weight > 0 {
				text = append(text, weightLetters[p.Weight])
			}
		}
	}
	return string(text), nil
}

// AppendQuoted prints a word.
func AppendQuoted(dst []byte, word string) []byte {
	dst = append(dst, '\'')
	for i := range len(word) {
		dst = append(dst, word[i])
		if word[i] == '\'' || word[i] == '\\' {
			dst = append(dst, word[i])
		}
	}
	return append(dst, '\'')
}

// Cut takes the first entry off a vector's printed text. Its positions stay text, for AppendPositions.
func Cut(printed string) (word, positions, rest string) {
	end, doubled := 1, false
	for ; end < len(printed); end++ {
		if c := printed[end]; c == '\\' || c == '\'' {
			if end+1 == len(printed) || printed[end+1] != c {
				break
			}
			end, doubled = end+1, true
		}
	}
	word = printed[1:end]
	if doubled {
		word = undouble.Replace(word)
	}
	positions, rest, _ = strings.Cut(printed[min(end+1, len(printed)):], " ")
	return word, positions, rest
}

var undouble = strings.NewReplacer(`''`, `'`, `\\`, `\`)

// AppendPositions reads what Cut gave.
func AppendPositions(dst []Position, positions string) []Position {
	for i := range len(positions) {
		switch c, last := positions[i], len(dst)-1; {
		case c == ':' || c == ',':
			dst = append(dst, Position{})
		case last < 0:
		case c <= '9':
			dst[last].Place = dst[last].Place*10 + uint16(c-'0')
		default:
			dst[last].Weight, _ = WeightOf(c)
		}
	}
	return dst
}

// Read gives the vector of a printed text.
func Read(printed string) Vector {
	v := make(Vector, 0, strings.Count(printed, " ")+1)
	all := make([]Position, 0, cap(v)+strings.Count(printed, ","))
	for printed != "" {
		word, positions, rest := Cut(printed)
		start := len(all)
		all, printed = AppendPositions(all, positions), rest
		v = append(v, Entry{word, slices.Clip(all[start:])})
	}
	return v
}

// Gather sorts entries in place, and joins the positions of equal words in any order.
func Gather(entries []Entry) Vector {
	slices.SortFunc(entries, byWord)
	return joinEqual(entries)
}

// Union has the words of two vectors. Where both have one, the first's positions come first.
func Union(first, second Vector) Vector {
	entries := slices.Concat(first, second)
	slices.SortStableFunc(entries, byWord)
	return joinEqual(entries)
}

func byWord(a, b Entry) int { return strings.Compare(a.Word, b.Word) }

func joinEqual(entries []Entry) Vector {
	v := entries[:0]
	for _, e := range entries {
		if last := len(v) - 1; last >= 0 && v[last].Word == e.Word {
			v[last].Positions = append(v[last].Positions, e.Positions...)
		} else {
			v = append(v, Entry{e.Word, slices.Clip(e.Positions)})
		}
	}
	return v
}

// ParseVector is the input function of tsvector.
func ParseVector(text string, longestWord int) (string, error) {
	if len(text) > maxVectorBytes {
		return "", ErrLongVector
	}
	var entries []Entry
	s := scanner{rest: text, kind: "tsvector"}
	for s.skipSpace(); s.rest != ""; s.skipSpace() {
		e := Entry{Word: s.word("")}
		for more := s.take(':'); more; more = s.take(',') {
			e.Positions = append(e.Positions, s.position())
		}
		s.checkLength(e.Word, longestWord)
		entries = append(entries, e)
	}
	if s.err != nil {
		return "", s.err
	}
	v := Gather(entries)
	for i := range v {
		var sure bool
		if v[i].Positions, sure = distinct(v[i].Positions); !sure {
			return "", sqlerr.Unsupported("a tsvector with several weights for a word's last possible position")
		}
	}
	return v.Text()
}

// distinct keeps the greatest weight for each place. Where PostgreSQL stops reading, it keeps any of them.
func distinct(positions []Position) (kept []Position, sure bool) {
	slices.SortFunc(positions, func(a, b Position) int { return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(b.Weight, a.Weight)) })
	kept = positions[:0]
	for _, p := range positions {
		switch n := len(kept); {
		case n > 0 && kept[n-1].Place == p.Place:
			if p != kept[n-1] && (n == MaxPositions || n > 1 && p.Place == MaxPlace) {
				return nil, false
			}
		case n < MaxPositions:
			kept = append(kept, p)
		}
	}
	return kept, true
}

func (s *scanner) position() (p Position) {
	digits := s.digits()
	place, err := strconv.ParseInt(digits, 10, 32)
	if digits != "" && err != nil {
		s.fail(sqlerr.Unsupported("a position beyond 32 bits in a tsvector"))
	} else if place == 0 {
		s.malformed()
	}
	p.Place = uint16(min(place, MaxPlace))
	for s.rest != "" && s.rest[0] != ',' && !s.atSpace() {
		c := s.rest[0]
		s.rest = s.rest[1:]
		if c == '*' {
			c = 'A'
		}
		if w, ok := WeightOf(c); ok && p.Weight == 0 {
			p.Weight = w
		} else if c < '0' || c > '9' {
			s.malformed()
		}
	}
	return p
}
