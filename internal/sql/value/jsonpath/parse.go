package jsonpath

import (
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const maxBytes = 8 << 10

// Scalars prints the constants of a path as jsonb does.
type Scalars interface {
	Number(literal string) (string, error)
	Quote(text string) string
}

var (
	methods = strings.Fields("type size abs floor ceiling double")
	// The first two need PostgreSQL's templates and its layout of jsonb. The others came with release 17.
	otherMethods = strings.Fields("datetime keyvalue bigint boolean date decimal integer number string time time_tz timestamp timestamp_tz")
)

type parser struct {
	scalars Scalars
	rest    string
	token   token
	// These count the filters and the subscripts around the token.
	filters, subscripts int
	err                 error
}

// Parse reads a path. It does not check regular expressions.
func Parse(text string, scalars Scalars) (*Path, error) {
	if len(text) > maxBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "a jsonpath exceeds the limit of %d bytes", maxBytes)
	}
	p := parser{scalars: scalars, rest: text}
	if p.advance(); p.token.kind == end && p.err == nil {
		return nil, sqlerr.New(sqlerr.InvalidText, "invalid input syntax for type jsonpath: %q", text)
	}
	path := &Path{Strict: !p.take("lax") && p.take("strict")}
	path.Root = p.binary(0)
	if p.token.kind != end {
		p.fail(errSyntax)
	}
	return path, p.err
}

func (p *parser) fail(err error) {
	p.token, p.rest = (token{}), ""
	if p.err == nil {
		p.err = err
	}
}

func (p *parser) refuse(what string) { p.fail(sqlerr.Unsupported("%s in a jsonpath", what)) }

func (p *parser) require(holds bool) {
	if !holds {
		p.fail(errSyntax)
	}
}

// take passes a symbol, or a keyword in any case.
func (p *parser) take(text string) bool {
	found := (p.token.kind == symbol || p.token.kind == word) && len(p.token.text) == len(text) && strings.EqualFold(p.token.text, text)
	if found {
		p.advance()
	}
	return found
}

func (p *parser) takeKind(want kind) (text string, found bool) {
	if text, found = p.token.text, p.token.kind == want; found {
		p.advance()
	}
	return text, found
}

func (p *parser) expect(want kind) string {
	text, found := p.takeKind(want)
	p.require(found)
	return text
}

// node makes an operator, whose operands must all be predicates, or else none.
func (p *parser) node(op Op, predicates bool, args ...*Node) *Node {
	for _, arg := range args {
		p.require(arg == nil || predicates == (arg.Op.IsPredicate() && arg.Next == nil))
	}
	return &Node{Op: op, Args: args}
}

func (p *parser) binary(level int) *Node {
	if level == sign {
		return p.signed()
	}
	for n := p.binary(level + 1); ; {
		switch i := slices.IndexFunc(operators[level], func(op Op) bool { return p.take(string(op)) }); {
		case i >= 0:
			n = p.node(operators[level][i], level < comparison, n, p.binary(level+1))
		case level == comparison && p.take("starts"):
			p.require(p.take("with") && (p.token.kind == quoted || p.token.kind == variable))
			n = p.node(StartsWith, false, n, p.primary())
		case level == comparison && p.take("like_regex"):
			n = p.node(LikeRegex, false, n)
			n.Text, n.Flags = p.scalars.Quote(p.expect(quoted)), p.flags()
		default:
			return n
		}
	}
}

func (p *parser) flags() (flags string) {
	if !p.take("flag") {
		return ""
	}
	given := p.expect(quoted)
	if p.require(strings.Trim(given, "ismxq") == ""); strings.Contains(given, "x") {
		p.refuse("the flag x")
	}
	for _, flag := range "ismq" {
		if strings.ContainsRune(given, flag) {
			flags += string(flag)
		}
	}
	return flags
}

func (p *parser) signed() *Node {
	op := Minus
	if p.take("+") {
		op = Plus
	} else if !p.take("-") {
		return p.operand()
	}
	n := p.signed()
	if !n.isNumber() || n.Next != nil {
		return p.node(op, false, n)
	} else if op == Minus {
		return p.number(strings.TrimPrefix("-"+n.Text, "--"))
	}
	return n
}

func (p *parser) number(literal string) *Node {
	text, err := p.scalars.Number(literal)
	if err != nil || len(text) > 100 {
		p.refuse("a number of more than 100 digits")
		text = "0"
	}
	return &Node{Op: Literal, Text: text}
}

func (p *parser) enclosed() *Node {
	p.require(p.take("("))
	if p.err != nil {
		return &Node{Op: Root}
	}
	n := p.binary(0)
	p.require(p.take(")"))
	return n
}

func (p *parser) operand() (n *Node) {
	switch {
	case p.take("exists"):
		return p.node(Exists, false, p.enclosed())
	case p.take("!"):
		if p.take("exists") {
			return p.node(Not, true, p.node(Exists, false, p.enclosed()))
		}
		return p.node(Not, true, p.enclosed())
	case p.token != token{symbol, "("}:
		n = p.primary()
	default:
		n = p.enclosed()
		if p.take("is") {
			p.require(p.take("unknown"))
			return p.node(IsUnknown, true, n)
		}
	}
	for last := n; last != nil; last = last.Next {
		if last.Next == nil {
			last.Next = p.accessor()
		}
	}
	return n
}

func (p *parser) primary() *Node {
	t := p.token
	switch {
	case p.take("$"):
		return &Node{Op: Root}
	case p.filters > 0 && p.take("@"):
		return &Node{Op: Current}
	case p.subscripts > 0 && p.take("last"):
		return &Node{Op: Last}
	}
	switch p.advance(); t.kind {
	case number:
		return p.number(t.text)
	case quoted:
		return &Node{Op: Literal, Text: p.scalars.Quote(t.text)}
	case variable:
		return &Node{Op: Variable, Text: p.scalars.Quote(t.text)}
	}
	if t.text != "true" && t.text != "false" {
		p.require(t.text == "null")
		t.text = "null"
	}
	return &Node{Op: Literal, Text: t.text}
}

// accessor gives nil if none follows.
func (p *parser) accessor() *Node {
	switch {
	case p.take("?"):
		p.filters++
		defer func() { p.filters-- }()
		return p.node(Filter, true, p.enclosed())
	case p.take("["):
		return p.elements()
	case !p.take("."):
		return nil
	case p.take("*"):
		return &Node{Op: AnyKey}
	case p.take("**"):
		return p.levels()
	}
	name, isWord := p.takeKind(word)
	if !isWord {
		name = p.expect(quoted)
	} else if p.take("(") {
		if name = strings.ToLower(name); slices.Contains(otherMethods, name) {
			p.refuse("the method " + name + "()")
		}
		p.require(slices.Contains(methods, name) && p.take(")"))
		return &Node{Op: Op("." + name + "()")}
	}
	return &Node{Op: Key, Text: p.scalars.Quote(name)}
}

func (p *parser) elements() *Node {
	n := &Node{Op: AnyElement}
	if !p.take("*") {
		var ends []*Node
		p.subscripts++
		for more := true; more; more = p.take(",") {
			ends = append(ends, p.binary(sum), nil)
			if p.take("to") {
				ends[len(ends)-1] = p.binary(sum)
			}
		}
		p.subscripts--
		n = p.node(Elements, false, ends...)
	}
	p.require(p.take("]"))
	return n
}

func (p *parser) levels() *Node {
	n := &Node{Op: AnyLevel, Levels: [2]int{0, LastLevel}}
	if p.take("{") {
		first := p.level()
		n.Levels = [2]int{first, first}
		if p.take("to") {
			n.Levels[1] = p.level()
		}
		p.require(p.take("}"))
	}
	return n
}

func (p *parser) level() int {
	if p.take("last") {
		return LastLevel
	}
	digits := p.expect(number)
	if len(digits) > 9 {
		p.refuse("a level of more than 9 digits")
	}
	level, err := strconv.Atoi(digits)
	p.require(err == nil)
	return level
}
