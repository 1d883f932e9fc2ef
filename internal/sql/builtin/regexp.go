package builtin

import (
	"cmp"
	"math"
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/builtin/regex"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// regexCall is a call whose first two arguments are a text and a pattern.
type regexCall struct {
	*regex.Regex
	text   string
	args   []value.Value
	global bool
}

// regexFunc says how a function takes its flags.
type regexFunc struct {
	flagsAt     int // the index of the argument
	flags       string
	allowGlobal bool
	// These bound the numbers among the arguments, by their indexes.
	minimums, maximums map[int]int64
	eval               func(regexCall) (value.Value, error)
}

func (f regexFunc) localized(letters collation.Letters) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		if f.minimums != nil && !f.inBounds(args) {
			return value.Null, invalidParameter("a position, a number or an option of a regular expression's function is out of range")
		}
		flags := f.flags + optional(args, f.flagsAt, value.Null).Str()
		call := regexCall{text: args[0].Str(), args: args, global: strings.Contains(flags, "g")}
		if call.global && !f.allowGlobal {
			return value.Null, invalidParameter(`this function does not support the "global" option`)
		}
		if args[0].IsCIText() {
			flags = "i" + flags
		}
		var err error
		if call.Regex, err = regex.Compile(args[1].Str(), strings.ReplaceAll(flags, "g", ""), letters); err != nil {
			return value.Null, err
		}
		return f.eval(call)
	}
}

func (f regexFunc) inBounds(args []value.Value) bool {
	for i, least := range f.minimums {
		if i < len(args) && (args[i].Int() < least || args[i].Int() > cmp.Or(f.maximums[i], math.MaxInt32)) {
			return false
		}
	}
	return true
}

// pattern declares a function of a regular expression.
func (r *registry) pattern(declaration string, f regexFunc) {
	r.local(declaration, f.localized).matches = true
}

// patternRows declares one that returns the elements of its array as rows.
func (r *registry) patternRows(declaration string, f regexFunc) {
	localized := func(letters collation.Letters) rowsFunc { return strictRows(unnested(f.localized(letters))) }
	r.setFuncs.add(declaration, SetFunc{Columns: []string{parseSignature(declaration).name}, Eval: localized(collation.Simple), localized: localized})
}

func defineRegexps(r *registry) {
	for _, types := range []string{"(text, text) bool", "(bpchar, text) bool", "(citext, citext) bool", "(citext, text) bool"} {
		for suffix, flags := range map[string]string{"": "", "*": "i"} {
			r.pattern("~"+suffix+types, regexFunc{flagsAt: 2, flags: flags, eval: matchesIs(true)})
			r.pattern("!~"+suffix+types, regexFunc{flagsAt: 2, flags: flags, eval: matchesIs(false)})
		}
	}
	for _, more := range []string{"", ", text"} {
		r.pattern("regexp_like(text, text"+more+") bool", regexFunc{flagsAt: 2, eval: matchesIs(true)})
		for _, t := range []string{"text", "citext"} {
			args := "(" + t + ", " + t
			r.pattern("regexp_match"+args+more+") text[]", regexFunc{flagsAt: 2, eval: regexCall.groups})
			r.pattern("regexp_replace"+args+", text"+more+") text", regexFunc{flagsAt: 3, allowGlobal: true, eval: regexCall.replace})
			r.pattern("regexp_split_to_array"+args+more+") text[]", regexFunc{flagsAt: 2, eval: regexCall.split})
			r.patternRows("regexp_split_to_table"+args+more+") text", regexFunc{flagsAt: 2, eval: regexCall.split})
			r.patternRows("regexp_matches"+args+more+") text[]", regexFunc{flagsAt: 2, allowGlobal: true, eval: regexCall.eachMatch})
		}
		r.styled("similar_to_escape(text"+more+") text", always(value.SimilarSets), func(s *value.Style, a []value.Value) (value.Value, error) {
			escape, err := escapeCharacter(optional(a, 1, value.Text(`\`)).Str())
			if err != nil {
				return value.Null, err
			}
			pattern, err := regex.FromSimilar(s, a[0].Str(), escape)
			return value.Text(pattern), err
		})
	}
	r.pattern("substring(text, text) text", regexFunc{flagsAt: 2, eval: func(c regexCall) (value.Value, error) {
		groups, err := c.groups()
		return optional(groups.Elements(), 0, value.Null), err
	}})
}

func matchesIs(want bool) func(regexCall) (value.Value, error) {
	return func(c regexCall) (value.Value, error) {
		matched, err := c.Match(c.text)
		return value.Bool(matched == want), err
	}
}

func (c regexCall) group(match []int, n int) value.Value {
	if 2*n >= len(match) || match[2*n] < 0 {
		return value.Null
	}
	return value.Text(c.text[match[2*n]:match[2*n+1]])
}

// eachMatch lists an array for each match: its groups, or the match itself if the pattern has none.
func (c regexCall) eachMatch() (value.Value, error) {
	matches, err := c.Find(c.text, regex.Search{All: c.global, Groups: true})
	arrays, size := make([]value.Value, len(matches)), 0
	for i, match := range matches {
		var groups []value.Value
		for n := min(1, c.Groups()); n <= c.Groups(); n++ {
			groups = append(groups, c.group(match, n))
			size += groups[len(groups)-1].Size()
		}
		if size > value.MaxBytes {
			return value.Null, value.ErrTooLarge
		}
		arrays[i] = value.Array(groups)
	}
	return value.Array(arrays), err
}

func (c regexCall) groups() (value.Value, error) {
	matches, err := c.eachMatch()
	return optional(matches.Elements(), 0, value.Null), err
}

var groupReference = regexp.MustCompile(`\\[1-9]`)

func (c regexCall) replace() (value.Value, error) {
	if c.global {
		return c.replaceFrom(1, 0)
	}
	return c.replaceFrom(1, 1)
}

// replaceFrom replaces the nth match from a character on, or all of them if n is 0.
func (c regexCall) replaceFrom(start, n int) (value.Value, error) {
	template := c.args[2].Str()
	matches, err := c.findFrom(start, regex.Search{All: n != 1, Groups: groupReference.MatchString(template)})
	if n > 0 {
		matches = matches[min(n-1, len(matches)):min(n, len(matches))]
	}
	if len(matches)*len(template) > maxSteps {
		return value.Null, errTooComplex
	}
	var out []byte
	done := 0
	for _, match := range matches {
		out, done = append(out, c.text[done:match[0]]...), match[1]
		for i := 0; i < len(template) && len(out) <= value.MaxBytes; i++ {
			n := -1
			if template[i] == '\\' && i+1 < len(template) {
				n = strings.IndexByte(`&123456789\`, template[i+1])
			}
			if n < 0 || n > 9 {
				out = append(out, template[i])
			} else {
				out = append(out, c.group(match, n).Str()...)
			}
			if n >= 0 {
				i++
			}
		}
	}
	if err != nil {
		return value.Null, err
	}
	return bounded(value.Text(string(out) + c.text[done:]))
}

// split ignores empty matches at either end of the text or right after another match.
func (c regexCall) split() (value.Value, error) {
	matches, err := c.Find(c.text, regex.Search{All: true})
	if err != nil {
		return value.Null, err
	}
	var parts []string
	done := 0
	for _, match := range matches {
		if match[0] < len(c.text) && match[1] > done {
			parts, done = append(parts, c.text[done:match[0]]), match[1]
		}
	}
	return textArray(append(parts, c.text[done:]), value.Null)
}
