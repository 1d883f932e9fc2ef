package textsearch

import (
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// This file finds a document's covers, which are the stretches that match the query by themselves.

// see adds a piece to those that the matcher looks at.
func (d *document) see(i int) {
	p := d.pieces[i]
	if places := d.seen[p.operand]; len(places) == 0 || places[len(places)-1] < p.place {
		d.seen[p.operand] = append(places, p.place)
	}
	d.steps -= 4
}

func (d *document) seeOnly(found []int) {
	clear(d.seen)
	for _, i := range found {
		d.see(i)
	}
}

// coversBefore16 has the shortest from each hit on, if that is not much longer than a headline.
func (d *document) coversBefore16() (covers []stretch) {
	longest := max(10*d.maxWords, 100) * max(d.maxFragments, 1)
	for n, first := range d.found {
		clear(d.seen)
		for _, last := range d.found[n:] {
			if last-first >= longest || d.steps <= 0 {
				break
			}
			if d.see(last); d.holds(d.root) {
				covers = append(covers, stretch{first, last})
				break
			}
		}
	}
	return covers
}

// covers reaches from a place to where each needed part of the query has come, and back to where the last of each began.
func (d *document) covers() (covers []stretch) {
	if d.root == nil {
		return nil
	}
	d.seeOnly(d.found)
	needed, _ := d.needed(d.root)
	for from := 0; len(needed) > 0 && d.steps > 0; from++ {
		start, end := lexeme.MaxPlace, 0
		for _, f := range needed {
			i, _ := slices.BinarySearch(f.ends, from)
			if i == len(f.ends) {
				return covers
			}
			end = max(end, f.ends[i])
		}
		for _, f := range needed {
			start = min(start, f.ends[sort.SearchInts(f.ends, end+f.width+1)-1]-f.width)
		}
		from, d.steps = max(from, start), d.steps-8*len(needed)
		reaching := func(place int) int {
			return sort.Search(len(d.found), func(i int) bool { return d.pieces[d.found[i]].place >= place })
		}
		if first, past := reaching(from), reaching(end+1); first < past {
			if d.seeOnly(d.found[first:past]); d.holds(d.root) {
				covers = append(covers, stretch{d.found[first], d.found[past-1]})
			}
		}
	}
	return covers
}

// needed gives findings that must all be in a cover, if a part of the query holds in the whole document.
func (d *document) needed(q *lexeme.Query) (all []finding, holds bool) {
	switch q.Op {
	case lexeme.Not:
		_, holds = d.needed(q.Right)
		return nil, !holds
	case lexeme.Word, lexeme.Phrase:
		f := d.find(q)
		if f.absent() || f.inverted {
			return nil, f.inverted
		} else if !slices.IsSorted(f.ends) { // It reaches beyond the last place.
			d.steps = 0
		}
		return []finding{f}, true
	}
	left, leftHolds := d.needed(q.Left)
	right, rightHolds := d.needed(q.Right)
	if q.Op == lexeme.And && (!leftHolds || !rightHolds) {
		return nil, false
	} else if q.Op == lexeme.And || left == nil || right == nil {
		return slices.Concat(left, right), leftHolds || rightHolds
	}
	for _, a := range left {
		for _, b := range right {
			if d.steps -= 100 + len(a.ends) + len(b.ends); d.steps <= 0 {
				return nil, false
			}
			all = append(all, combine(a, b, 0, 0, max(a.width, b.width), true))
		}
	}
	return all, true
}
