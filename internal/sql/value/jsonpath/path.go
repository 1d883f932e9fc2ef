// Package jsonpath reads and writes SQL/JSON paths. A value of the type is held as the text that
// PostgreSQL prints for it.
package jsonpath

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Op is what a node does. That of an operator or a method is its printed form.
type Op string

// The nodes that are not just operators or methods.
const (
	Literal    Op = "literal"  // Text is JSON
	Variable   Op = "variable" // Text is its name in JSON
	Key        Op = "key"      // Text is the key in JSON
	Root       Op = "$"
	Current    Op = "@"
	Last       Op = "last"
	AnyKey     Op = ".*"
	AnyElement Op = "[*]"
	AnyLevel   Op = ".**"
	Elements   Op = "[]" // Args has the two ends of each subscript. The second may be nil.
	Filter     Op = "?"
	Plus       Op = "plus"
	Minus      Op = "minus"
	Not        Op = "!"
	Exists     Op = "exists"
	IsUnknown  Op = "is unknown"
	StartsWith Op = "starts with"
	LikeRegex  Op = "like_regex" // Text is the pattern in JSON
)

// LastLevel stands for the word last among levels.
const LastLevel = math.MaxInt32

// Path is a parsed jsonpath.
type Path struct {
	Strict bool
	Root   *Node
}

// Node is a step. Each item that it gives goes through Next.
type Node struct {
	Op    Op
	Text  string
	Flags string
	// Levels has the first and the last for AnyLevel.
	Levels [2]int
	Args   []*Node
	Next   *Node
}

// The operators by how tightly they bind.
var operators = [][]Op{{"||"}, {"&&"}, {"==", "!=", "<", "<=", ">", ">=", StartsWith}, {"+", "-"}, {"*", "/", "%"}, {Plus, Minus}}

const comparison, sum, sign = 2, 3, 5

func (op Op) level() int {
	for level, each := range operators {
		if slices.Contains(each, op) {
			return level
		}
	}
	return len(operators)
}

// IsPredicate reports whether the node is true, false or unknown.
func (op Op) IsPredicate() bool {
	return op.level() <= comparison || op == Not || op == Exists || op == IsUnknown || op == LikeRegex
}

// IsMethod reports whether the node is one, such as .size().
func (op Op) IsMethod() bool { return strings.HasSuffix(string(op), "()") }

func (n *Node) isNumber() bool { return n.Op == Literal && n.Text[0] != '"' && n.Text[0] <= '9' }

// Text prints the path. PostgreSQL leaves out parentheses that some paths need, as in (@.a + @.b).abs() > 1.
// Policies are known only by that text, so a path is refused if its text may stand for another.
func (p *Path) Text() (string, error) {
	var w printer
	if p.Strict {
		w.WriteString("strict ")
	}
	if w.chain(p.Root, true); w.ambiguous {
		return "", sqlerr.Unsupported("a jsonpath with a method or an accessor right after arithmetic or a predicate, inside another expression,")
	}
	return w.String(), nil
}

type printer struct {
	strings.Builder
	ambiguous bool
}

func (w *printer) chain(n *Node, enclose bool) {
	operator := n.Op.level() < len(operators) || n.Op == LikeRegex
	if enclose = enclose && operator || n.isNumber() && n.Next != nil; enclose {
		w.WriteByte('(')
	} else if operator || n.Op.IsPredicate() {
		w.ambiguous = w.ambiguous || n.Next != nil || !n.Op.IsPredicate() && takesNumbers(n.Args[len(n.Args)-1])
	}
	if w.node(n); enclose {
		w.WriteByte(')')
	}
	if n.Next != nil {
		w.chain(n.Next, true)
	}
}

// takesNumbers reports whether a chain has a step that might as well apply to the result of arithmetic.
func takesNumbers(n *Node) bool {
	for ; n != nil; n = n.Next {
		if n.Op == Filter || n.Op.IsMethod() {
			return true
		}
	}
	return false
}

func (w *printer) around(before string, n *Node, after string) {
	w.WriteString(before)
	w.chain(n, false)
	w.WriteString(after)
}

func (w *printer) node(n *Node) {
	operand := func(i int) { w.chain(n.Args[i], n.Args[i].Op.level() <= n.Op.level()) }
	switch n.Op {
	case Literal:
		w.WriteString(n.Text)
	case Variable:
		w.WriteString("$" + n.Text)
	case Key:
		w.WriteString("." + n.Text)
	case AnyLevel:
		w.WriteString(".**" + levelsText(n.Levels))
	case Elements:
		for i, end := range n.Args {
			if end != nil {
				w.around([]string{"[", " to ", ","}[min(i, 2-i%2)], end, "")
			}
		}
		w.WriteByte(']')
	case Filter, Not:
		w.around(string(n.Op)+"(", n.Args[0], ")")
	case Exists:
		w.around("exists (", n.Args[0], ")")
	case IsUnknown:
		w.around("(", n.Args[0], ") is unknown")
	case Plus, Minus:
		w.WriteString(map[Op]string{Plus: "+", Minus: "-"}[n.Op])
		operand(0)
	case LikeRegex:
		operand(0)
		if w.WriteString(" like_regex " + n.Text); n.Flags != "" {
			w.WriteString(` flag "` + n.Flags + `"`)
		}
	default:
		if len(n.Args) == 0 {
			w.WriteString(string(n.Op))
			return
		}
		operand(0)
		w.WriteString(" " + string(n.Op) + " ")
		operand(1)
	}
}

func levelsText(levels [2]int) string {
	name := func(level int) string {
		if level == LastLevel {
			return "last"
		}
		return strconv.Itoa(level)
	}
	switch levels {
	case [2]int{0, LastLevel}:
		return ""
	case [2]int{levels[0], levels[0]}:
		return "{" + name(levels[0]) + "}"
	default:
		return "{" + name(levels[0]) + " to " + name(levels[1]) + "}"
	}
}
