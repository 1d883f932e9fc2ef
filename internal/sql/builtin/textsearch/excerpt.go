package textsearch

import (
	"cmp"
	"slices"
)

// This file chooses what a headline shows of a document, given its covers.

// showBest shows one stretch: with a whole cover if possible, then with the most hits, then with a good end.
func (d *document) showBest(covers []stretch) {
	var best stretch
	bestScore := -1
	for i := 0; i < len(covers) && d.steps > 0; i++ {
		s, hits := d.fit(covers[i])
		score := 2 * hits
		if s.last >= covers[i].last {
			score += 4 * maxPieces
		}
		if !d.poorEnd(s.last) {
			score++
		}
		if score > bestScore {
			best, bestScore = s, score
		}
	}
	if bestScore < 0 {
		d.showStart()
	} else {
		d.show(best)
	}
}

// upTo gives the end of as much of a stretch as a headline may have.
func (d *document) upTo(s stretch) int {
	last := s.first
	for last < s.last && d.words(s.first, last) < d.maxWords {
		last++
	}
	return last
}

// fit makes a cover as long as a headline should be.
func (d *document) fit(cover stretch) (s stretch, hits int) {
	s = stretch{cover.first, d.upTo(cover)}
	if d.words(s.first, s.last) >= d.maxWords {
		// PostgreSQL starts at the piece after the cut, and takes that off its counts too.
		words, hits := d.maxWords, d.hits(s.first, s.last)
		for i := min(s.last+1, cover.last); words > d.minWords && d.poorEnd(i); i-- {
			words, s.last = words-d.words(i, i), i-1
		}
		return s, hits
	}
	enough := func(end int) bool {
		words := d.words(s.first, s.last)
		return words >= d.maxWords || words >= d.minWords && !d.poorEnd(end)
	}
	for s.last+1 < len(d.pieces) && !enough(s.last) {
		s.last++
	}
	for more := d.words(s.first, s.last) < d.minWords; more && s.first > 0; more = !enough(s.first) {
		s.first--
	}
	return s, d.hits(s.first, s.last)
}

// fragment is a cover, or a part of one that is too long.
type fragment struct {
	stretch
	words, hits int
}

// split gives parts that begin with a hit and, as far as they are cut, end with one.
func (d *document) split(cover stretch) (parts []fragment) {
	for first := cover.first; first <= cover.last && d.steps > 0; first++ {
		for first < cover.last && d.hits(first, first) == 0 {
			first++
		}
		last := d.upTo(stretch{first, cover.last})
		f := fragment{stretch{first, cover.last}, d.words(first, last), d.hits(first, last)}
		if last+1 < cover.last {
			for f.last = last + 1; f.last > first && d.hits(f.last, f.last) == 0; f.last-- {
				f.words -= d.words(f.last, f.last)
			}
		}
		parts, first = append(parts, f), f.last
	}
	return parts
}

// showFragments shows those with the most hits in the fewest words, that overlap none before them.
func (d *document) showFragments(covers []stretch) {
	var all []fragment
	for _, cover := range covers {
		all = append(all, d.split(cover)...)
	}
	if len(all) == 0 {
		d.showStart()
	}
	slices.SortStableFunc(all, func(a, b fragment) int { return cmp.Or(b.hits-a.hits, a.words-b.words) })
	for n := 0; n < d.maxFragments && len(all) > 0 && d.steps > 0; n++ {
		s := d.widen(all[0])
		d.show(s)
		d.steps -= len(all)
		all = slices.DeleteFunc(all, func(f fragment) bool { return f.first <= s.last && s.first <= f.last })
	}
}

// widen gives a fragment up to half of the spare words before it, and the rest after it.
func (d *document) widen(f fragment) stretch {
	s, spare := f.stretch, d.maxWords-f.words
	for s.first > 0 && !d.pieces[s.first-1].shown && d.words(s.first, f.first-1) < spare/2 {
		s.first--
	}
	for s.first < f.first && d.poorEnd(s.first) {
		s.first++
	}
	spare -= d.words(s.first, f.first-1)
	for s.last+1 < len(d.pieces) && !d.pieces[s.last+1].shown && d.words(f.last+1, s.last) < spare {
		s.last++
	}
	for s.last > f.last && d.poorEnd(s.last) {
		s.last--
	}
	return s
}
