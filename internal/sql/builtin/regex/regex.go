// Package regex runs PostgreSQL's regular expressions on Go's engine, which takes linear time.
//
// The two always agree on whether text matches. They can disagree on where, and on what a group
// captures, so Find refuses the patterns for which they might.
package regex

import (
	"errors"
	"hash/maphash"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	maxPatternBytes = 2048
	maxInstructions = 4096
	maxMatches      = 100_000
	// maxWork bounds instructions times bytes of text.
	maxWork = 10_000_000
)

var errTooComplex = sqlerr.New(sqlerr.ProgramLimitExceeded, "a regular expression is too large, or needs too many steps")

type options struct {
	letters                                    collation.Letters
	ignoreCase, dotStopsAtNewline, lineAnchors bool
}

type source struct {
	pattern string
	options
}

// Regex is a compiled pattern. It is safe for concurrent use.
type Regex struct {
	source
	engine *regexp.Regexp
	// walker is set if the pattern has an anchor. It stands in for the engine where that would differ from PostgreSQL.
	walker       *walker
	instructions int
	doubts       map[string]func(rune) bool
	// Whether the engine finds the same extent for a match as PostgreSQL, and for its groups.
	sameExtent, sameGroups bool
	mayBeEmpty             bool
	// readsAhead means that finding one match may read all the text after it.
	readsAhead bool
}

// cache holds recent patterns, each in the one slot that it hashes to.
var (
	cache     [256]atomic.Pointer[Regex]
	cacheSeed = maphash.MakeSeed()
)

// Compile reads a pattern and the letters of its flags, other than g.
func Compile(pattern, flags string, letters collation.Letters) (*Regex, error) {
	s := source{pattern, options{letters: letters}}
	if rest, found := strings.CutPrefix(pattern, "(?i)"); found {
		s.pattern, flags = rest, flags+"i"
	}
	for _, flag := range flags {
		switch flag {
		case 'i', 'c':
			s.ignoreCase = flag == 'i'
		case 'n', 'm', 's', 'p', 'w':
			s.dotStopsAtNewline, s.lineAnchors = flag != 's' && flag != 'w', flag != 's' && flag != 'p'
		case 'b', 'e', 'q', 't', 'x':
			return nil, unsupported("the flag " + string(flag))
		default:
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "invalid regular expression option: %q", flag)
		}
	}
	slot := &cache[maphash.Comparable(cacheSeed, s)%uint64(len(cache))]
	if re := slot.Load(); re != nil && re.source == s {
		return re, nil
	}
	s.pattern = strings.Clone(s.pattern)
	re, err := compile(s)
	if err == nil {
		slot.Store(re)
	}
	return re, err
}

func compile(s source) (*Regex, error) {
	switch {
	case len(s.pattern) > maxPatternBytes:
		return nil, errTooComplex
	case strings.HasPrefix(s.pattern, "***"):
		return nil, unsupported("a director")
	}
	t := translator{options: s.options, rest: s.pattern, doubts: map[string]func(rune) bool{}}
	for flag, set := range map[string]bool{"(?s)": !s.dotStopsAtNewline, "(?m)": s.lineAnchors} {
		if set {
			t.out.WriteString(flag)
		}
	}
	for t.rest != "" {
		if err := t.token(); err != nil {
			return nil, err
		}
	}
	tree, err := syntax.Parse(t.out.String(), syntax.Perl)
	if bad, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, invalid(string(bad.Code))
	}
	re := &Regex{source: s, doubts: t.doubts, instructions: size(tree), mayBeEmpty: mayBeEmpty(tree)}
	re.readsAhead = contains(tree, isRepeat) && (!isRepeat(tree) || repeatsSeveral(tree))
	if re.instructions > maxInstructions {
		return nil, errTooComplex
	}
	if re.engine, err = regexp.Compile(t.out.String()); err != nil {
		return nil, errTooComplex
	}
	if !contains(tree, isLazy) {
		re.engine.Longest()
		re.sameExtent, re.sameGroups = true, !contains(tree, isAmbiguous)
	} else if !contains(tree, isGreedy) && !strings.Contains(s.pattern, "|") && !contains(tree, repeatsSeveral) {
		re.sameExtent, re.sameGroups = true, true
	}
	if contains(tree, isAnchor) {
		program, err := syntax.Compile(tree.Simplify())
		if err != nil {
			return nil, errTooComplex
		}
		re.walker = &walker{program: program, words: t.words, longest: !contains(tree, isLazy), groups: re.Groups()}
		re.walker.readEdges()
	}
	return re, nil
}

func size(tree *syntax.Regexp) int {
	total := 1
	if tree.Op == syntax.OpLiteral {
		total = len(tree.Rune)
	}
	for _, sub := range tree.Sub {
		total += size(sub)
	}
	return total * max(tree.Min, tree.Max, 1)
}

func contains(tree *syntax.Regexp, test func(*syntax.Regexp) bool) bool {
	return test(tree) || slices.ContainsFunc(tree.Sub, func(sub *syntax.Regexp) bool { return contains(sub, test) })
}

func isRepeat(n *syntax.Regexp) bool {
	return n.Op == syntax.OpStar || n.Op == syntax.OpPlus || n.Op == syntax.OpQuest || n.Op == syntax.OpRepeat
}

func isLazy(n *syntax.Regexp) bool   { return isRepeat(n) && n.Flags&syntax.NonGreedy != 0 }
func isGreedy(n *syntax.Regexp) bool { return isRepeat(n) && n.Flags&syntax.NonGreedy == 0 }

func repeatsSeveral(n *syntax.Regexp) bool {
	return isRepeat(n) && (len(n.Sub[0].Sub) > 0 || n.Sub[0].Op == syntax.OpLiteral && len(n.Sub[0].Rune) > 1)
}

// isAmbiguous reports whether the first choice that works, which Go takes, may not be the longest,
// which PostgreSQL takes.
func isAmbiguous(n *syntax.Regexp) bool {
	switch {
	case n.Op == syntax.OpAlternate:
		var starts []rune
		for _, branch := range n.Sub {
			for branch.Op == syntax.OpConcat || branch.Op == syntax.OpCapture {
				branch = branch.Sub[0]
			}
			own := firstRunes(branch)
			if own == nil || slices.ContainsFunc(own, func(r rune) bool { return slices.Contains(starts, r) }) {
				return true
			}
			starts = append(starts, own...)
		}
	case isRepeat(n) && n.Op != syntax.OpQuest:
		return len(n.Sub[0].Sub) > 0
	case n.Op == syntax.OpCapture:
		// Within a group, a greedy part can take what a later optional part needs to be longer.
		body := n.Sub[0]
		return body.Op == syntax.OpConcat && slices.ContainsFunc(body.Sub[1:], func(part *syntax.Regexp) bool { return contains(part, repeatsSeveral) })
	}
	return false
}

// firstRunes lists what a literal or the two cases of a letter may start with. It is nil for anything else.
func firstRunes(n *syntax.Regexp) []rune {
	switch {
	case n.Op == syntax.OpLiteral && n.Flags&syntax.FoldCase != 0:
		return []rune{n.Rune[0], unicode.SimpleFold(n.Rune[0])}
	case n.Op == syntax.OpLiteral:
		return n.Rune[:1]
	case n.Op == syntax.OpCharClass && len(n.Rune) == 4 && n.Rune[0] == n.Rune[1] && n.Rune[2] == n.Rune[3]:
		return n.Rune
	}
	return nil
}

// Groups is the number of capturing groups.
func (re *Regex) Groups() int { return re.engine.NumSubexp() }

func (re *Regex) check(text string) error {
	if re.instructions*len(text) > maxWork {
		return errTooComplex
	}
	if len(re.doubts) == 0 || collation.IsASCII(text) {
		return nil
	}
	for _, doubtful := range re.doubts {
		if strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf && doubtful(r) }) {
			return unsupported("a class, for a character whose class in the database's locale is not known,")
		}
	}
	return nil
}

// Match reports whether the text matches anywhere.
func (re *Regex) Match(text string) (bool, error) {
	if err := re.check(text); err != nil {
		return false, err
	}
	if re.walker != nil && re.walker.hasOtherWords(text) {
		return re.walker.matches(text), nil
	}
	return re.engine.MatchString(text), nil
}

// Search says what Find must give.
type Search struct{ All, Groups bool }

// Find gives the offsets of the first match or of all: its start and end, then those of each group,
// or -1 for a group that took no part.
func (re *Regex) Find(text string, search Search) ([][]int, error) {
	if !re.sameExtent || search.Groups && re.Groups() > 0 && !re.sameGroups {
		return nil, unsupported("extracting by mixed greedy and lazy parts, repeated groups or overlapping alternatives")
	}
	if err := re.check(text); err != nil {
		return nil, err
	}
	find := re.engine.FindAllStringSubmatchIndex
	if re.walker != nil && (search.All && re.mayBeEmpty || re.walker.hasOtherWords(text)) {
		find = re.walker.findAll
	}
	if !search.All {
		return find(text, 1), nil
	}
	limit := maxMatches
	if re.readsAhead {
		limit = min(limit, 5*maxWork/(re.instructions*len(text)+1))
	}
	switch matches := find(text, limit+1); {
	case len(matches) > limit:
		return nil, errTooComplex
	case re.mayBeEmpty && re.walker == nil:
		return re.addEmptyMatches(matches), nil
	default:
		return matches, nil
	}
}

// addEmptyMatches adds those that Go skips and PostgreSQL does not: right after another match.
// The pattern must have no anchor.
func (re *Regex) addEmptyMatches(matches [][]int) (all [][]int) {
	for i, match := range matches {
		all = append(all, match)
		if end := match[1]; match[0] < end && (i+1 == len(matches) || matches[i+1][0] > end) {
			empty := re.engine.FindStringSubmatchIndex("")
			for j, offset := range empty {
				empty[j] = (offset+1)*(end+1) - 1 // -1 stays, and 0 becomes end
			}
			all = append(all, empty)
		}
	}
	return all
}

func mayBeEmpty(n *syntax.Regexp) bool {
	switch {
	case n.Op == syntax.OpAlternate:
		return slices.ContainsFunc(n.Sub, mayBeEmpty)
	case n.Op == syntax.OpStar || n.Op == syntax.OpQuest || n.Op == syntax.OpRepeat && n.Min == 0:
		return true
	case len(n.Sub) > 0:
		return !slices.ContainsFunc(n.Sub, func(sub *syntax.Regexp) bool { return !mayBeEmpty(sub) })
	default:
		return n.Op == syntax.OpEmptyMatch || isAnchor(n)
	}
}

func isAnchor(n *syntax.Regexp) bool {
	return syntax.OpBeginLine <= n.Op && n.Op <= syntax.OpNoWordBoundary
}

// Size is about what matching costs for each byte of text.
func (re *Regex) Size() int { return re.instructions }

// HasAnchor reports whether a match may depend on the text around it.
func (re *Regex) HasAnchor() bool { return re.walker != nil }
