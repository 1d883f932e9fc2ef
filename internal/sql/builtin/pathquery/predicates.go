package pathquery

import (
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/builtin/regex"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/jsonpath"
)

// truth is a predicate's result, as an item.
type truth string

const (
	no      truth = "false"
	yes     truth = "true"
	unknown truth = "null"
)

func truthOf(holds bool) truth {
	if holds {
		return yes
	}
	return no
}

// orUnknown makes a predicate unknown if its operand has failed on the document.
func orUnknown(t truth, err error) (truth, error) {
	if err != nil && isMismatch(err) {
		return unknown, nil
	}
	return t, err
}

func (r *run) test(n *node, d item) (truth, error) {
	r.testing++
	defer func() { r.testing-- }()
	switch n.Op {
	case "&&", "||":
		decisive := truthOf(n.Op == "||")
		left, err := r.test(n.Args[0], d)
		if err != nil || left == decisive {
			return left, err
		}
		right, err := r.test(n.Args[1], d)
		if right == decisive || right == unknown {
			return right, err
		}
		return left, err
	case jsonpath.Not:
		t, err := r.test(n.Args[0], d)
		if t == unknown {
			return t, err
		}
		return truthOf(t == no), err
	case jsonpath.IsUnknown:
		t, err := r.test(n.Args[0], d)
		return truthOf(t == unknown), err
	case jsonpath.Exists:
		found, err := r.exists(n.Args[0], d)
		return orUnknown(truthOf(found), err)
	default:
		return orUnknown(r.anyPair(n, d))
	}
}

// anyPair holds if it does for some items of its operands. In strict mode, none may be unknown.
func (r *run) anyPair(n *node, d item) (truth, error) {
	left, err := r.list(n.Args[0], d, true)
	right := []item{""}
	if len(n.Args) > 1 && err == nil {
		right, err = r.list(n.Args[1], d, n.Op != jsonpath.StartsWith)
	}
	if err != nil {
		return no, err
	}
	result, decisive := no, unknown
	if r.lax {
		decisive = yes
	}
	for _, a := range left {
		for _, b := range right {
			t, err := r.pair(n, a, b)
			if t == decisive || err != nil {
				return t, err
			} else if t != no {
				result = t
			}
		}
	}
	return result, nil
}

// content is that of a string. jsonb has no escape that text cannot hold.
func content(d item) string {
	text, _ := d.Unquote()
	return text
}

func (r *run) pair(n *node, a, b item) (truth, error) {
	switch err := r.spend(len(a) + len(b)); {
	case err != nil:
		return no, err
	case n.Op == jsonpath.LikeRegex && a[0] == '"':
		r.work -= 4 * len(a) * r.patterns[n].Size()
		matches, err := r.patterns[n].Match(content(a))
		return truthOf(matches), err
	case n.Op == jsonpath.StartsWith && a[0] == '"' && b[0] == '"':
		return truthOf(strings.HasPrefix(content(a), content(b))), nil
	case n.Op == jsonpath.LikeRegex || n.Op == jsonpath.StartsWith:
		return unknown, nil
	case (a == "null") != (b == "null"):
		return truthOf(n.Op == "!="), nil
	case a.Type() != b.Type() || a[0] == '[' || a[0] == '{':
		return unknown, nil
	}
	order := strings.Compare(string(a), string(b))
	if a[0] == '"' {
		order = strings.Compare(content(a), content(b))
	} else if a.Type() == value.JSONNumber {
		order = value.Compare(r.number(a), r.number(b))
	}
	if n.Op == "!=" {
		return truthOf(order != 0), nil
	}
	return truthOf(strings.IndexByte(string(n.Op), "<=>"[order+1]) >= 0), nil
}

func compilePattern(n *node, letters collation.Letters) (*regex.Regex, error) {
	pattern, flags := content(item(n.Text)), "p"
	switch has := func(flag string) bool { return strings.Contains(n.Flags, flag) }; {
	case has("q"):
		pattern = regexp.QuoteMeta(pattern)
	case has("s") && has("m"):
		flags = "w"
	case has("s"):
		flags = "s"
	case has("m"):
		flags = "n"
	}
	if strings.Contains(n.Flags, "i") {
		flags += "i"
	}
	return regex.Compile(pattern, flags, letters)
}
