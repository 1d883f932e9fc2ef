package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func (o *oracle) document(depth int) string {
	switch n := o.random.IntN(5); {
	case depth == 0 || n == 0:
		return pick(o, strings.Fields(`1 2 -1.50 0 1e3 "a" "ab" "A\nb" "é" "1.5" "1e400" true false null [] {}`))
	case n < 3:
		return `{"a": ` + o.document(depth-1) + `, "` + pick(o, []string{"b", "b", "é"}) + `": ` + o.document(depth-1) + "}"
	default:
		return "[" + o.document(depth-1) + ", " + o.document(depth-1) + "]"
	}
}

// path starts with one of some roots.
func (o *oracle) path(roots string, depth int) string {
	text := pick(o, strings.Fields(roots))
	switch n := o.random.IntN(16); {
	case n < 3:
		return pick(o, strings.Fields(`1 2 0 1.5 .5e1 -1 "a" "\u00e9" "A\nb" null true $x $"y"`))
	case depth > 0 && n == 3:
		return "(" + o.path(roots, depth-1) + pick(o, strings.Fields("+ - * / %")) + " " + o.path(roots, depth-1) + ")"
	case depth > 0 && n == 4:
		text = "(" + pick(o, []string{"-", "+", "1 + "}) + o.path(roots, depth-1) + ")"
	}
	for range o.random.IntN(4) {
		switch n := o.random.IntN(8); {
		case depth > 0 && n < 2:
			text += " ? (" + o.predicate("@ @ @ $", depth-1) + ")"
		case depth > 0 && n == 2:
			text += "[" + o.path("last last "+roots, depth-1) + pick(o, []string{"", " to last", ", 0"}) + "]"
		case n == 3:
			text += pick(o, strings.Fields(".type() .size() .abs() .floor() .ceiling() .double() .** .**{1} .**{last}"))
		default:
			text += pick(o, []string{".a", ".a", ".b", `."é"`, ".*", "[*]", "[*]", "[0]", "[last]", "[1 to 2]", ".**{1 to 2}"})
		}
	}
	return text
}

func (o *oracle) predicate(roots string, depth int) string {
	switch n := o.random.IntN(12); {
	case depth > 0 && n < 2:
		return "(" + o.predicate(roots, depth-1) + pick(o, []string{" && ", " || "}) + o.predicate(roots, depth-1) + ")"
	case depth > 0 && n == 2:
		return "!(" + o.predicate(roots, depth-1) + ")"
	case depth > 0 && n == 3:
		return "(" + o.predicate(roots, depth-1) + ") is unknown"
	case n == 4:
		return "exists(" + o.path(roots, depth) + ")"
	case n == 5:
		return o.path(roots, depth) + " starts with " + pick(o, []string{`"a"`, "$y"})
	case n == 6:
		return o.path(roots, depth) + " like_regex " + pick(o, strings.Fields(`"^a" "a.b" "^b$" "É" "." "\\d"`)) + pick(o, []string{"", ` flag "i"`, ` flag "si"`, ` flag "m"`, ` flag "qi"`})
	default:
		return o.path(roots, depth) + " " + pick(o, strings.Fields("== == != <> < <= > >=")) + " " + o.path(roots, depth)
	}
}

func comparePaths(o *oracle) {
	t := value.Of(value.BaseJSONPath)
	for range 60 * *draws {
		path := pick(o, []string{"", "", "lax ", "STRICT "}) + pick(o, []func(string, int) string{o.path, o.path, o.predicate})("$", o.random.IntN(3))
		damaged := []rune(path)
		at := o.random.IntN(len(damaged))
		for _, text := range []string{path, string(slices.Replace(damaged, at, at+o.random.IntN(2), []rune(o.pieces(`␣ . ( ) [ " @ 1 e * ! $ last \`, 1))...))} {
			v, err := value.Parse(t, text)
			if err == nil {
				_, err = PathCheck(t).Eval([]value.Value{v})
			} else if strings.Contains(text, "like_regex") {
				continue // PostgreSQL may find a fault in the pattern first.
			}
			o.expect("input", "SELECT "+quote(text)+"::jsonpath", answerOf(t, v, err))
		}
		target, variables, silent := o.document(3), pick(o, []string{`{"x": 1, "y": "a"}`, `{"x": [1, 2], "y": ["a"]}`, `{"x": null}`}), pick(o, []string{"t", "f"})
		for _, name := range []string{"exists", "match", "query_array", "query_first"} {
			o.compareCall("jsonb_path_"+name+"(jsonb, jsonpath, jsonb, bool)", target, path, variables, silent)
		}
	}
}
