package textsearch

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// Concat is the operator ||. The places of the second vector follow those of the first.
func Concat(first, second string) (string, error) {
	a, b := lexeme.Read(first), lexeme.Read(second)
	last := 0
	for _, e := range a {
		if len(e.Positions) > 0 {
			last = max(last, int(e.Positions[len(e.Positions)-1].Place))
		}
	}
	for _, e := range b {
		for i, p := range e.Positions {
			e.Positions[i].Place = uint16(min(int(p.Place)+last, lexeme.MaxPlace))
		}
	}
	both := lexeme.Union(a, b)
	for i, e := range both {
		end := slices.IndexFunc(e.Positions, func(p lexeme.Position) bool { return p.Place == lexeme.MaxPlace }) + 1
		if end == 0 {
			end = len(e.Positions)
		}
		both[i].Positions = e.Positions[:min(end, lexeme.MaxPositions)]
	}
	return both.Text()
}

// Edit changes each entry of a vector, and keeps those for which it says so.
func Edit(vector string, edit func(*lexeme.Entry) (keep bool)) (string, error) {
	v := lexeme.Read(vector)
	kept := v[:0]
	for i := range v {
		if edit(&v[i]) {
			kept = append(kept, v[i])
		}
	}
	return kept.Text()
}
