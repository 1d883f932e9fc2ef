package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// expr computes the right side of a \set from the script's variables.
type expr func(r *rand.Rand, variables []number) (number, error)

var exprToken = regexp.MustCompile(`(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?|:?[\pL_][\pL\d_]*|\S`)

// exprParser descends through pgbench's expression grammar.
type exprParser struct {
	tokens []string
	// slots gives the place of each variable that is defined so far.
	slots map[string]int
}

// operators lists the binary operators, from the loosest to the tightest.
var operators = []string{"+-", "*/%"}

func parseExpr(text string, slots map[string]int) (expr, error) {
	p := &exprParser{tokens: exprToken.FindAllString(text, -1), slots: slots}
	e, err := p.binary(0)
	if err == nil && len(p.tokens) > 0 {
		return nil, fmt.Errorf("unexpected %q", p.tokens[0])
	}
	return e, err
}

// accept takes the next token if it is one of the characters.
func (p *exprParser) accept(characters string) (byte, bool) {
	if len(p.tokens) == 0 || len(p.tokens[0]) != 1 || !strings.Contains(characters, p.tokens[0]) {
		return 0, false
	}
	c := p.tokens[0][0]
	p.tokens = p.tokens[1:]
	return c, true
}

func (p *exprParser) binary(level int) (expr, error) {
	if level == len(operators) {
		return p.operand()
	}
	left, err := p.binary(level + 1)
	for err == nil {
		operator, ok := p.accept(operators[level])
		if !ok {
			break
		}
		var right expr
		right, err = p.binary(level + 1)
		left = combine(operator, left, right)
	}
	return left, err
}

func combine(operator byte, left, right expr) expr {
	return func(r *rand.Rand, variables []number) (number, error) {
		a, err := left(r, variables)
		if err != nil {
			return number{}, err
		}
		b, err := right(r, variables)
		if err != nil {
			return number{}, err
		}
		return arithmetic(operator, a, b)
	}
}

func constant(v number) expr {
	return func(*rand.Rand, []number) (number, error) { return v, nil }
}

func (p *exprParser) operand() (expr, error) {
	if sign, ok := p.accept("+-"); ok {
		e, err := p.operand()
		return combine(sign, constant(integer(0)), e), err
	}
	if _, ok := p.accept("("); ok {
		e, err := p.binary(0)
		if _, ok := p.accept(")"); err == nil && !ok {
			err = errors.New(`a ")" is missing`)
		}
		return e, err
	}
	if len(p.tokens) == 0 {
		return nil, errors.New("the expression ends early")
	}
	token := p.tokens[0]
	p.tokens = p.tokens[1:]
	if name, ok := strings.CutPrefix(token, ":"); ok {
		slot, ok := p.slots[name]
		if !ok {
			return nil, fmt.Errorf("the variable :%s is not defined", name)
		}
		return func(_ *rand.Rand, variables []number) (number, error) { return variables[slot], nil }, nil
	}
	if _, ok := p.accept("("); ok {
		return p.call(token)
	}
	v, err := parseNumber(token)
	if err != nil {
		return nil, fmt.Errorf("unexpected %q", token)
	}
	return constant(v), nil
}

// call reads a function's arguments and the closing parenthesis.
func (p *exprParser) call(name string) (expr, error) {
	f, ok := functions[strings.ToLower(name)]
	if !ok {
		return nil, fmt.Errorf("the function %s is not part of the workload format", name)
	}
	var args []expr
	for end := byte(','); end == ','; {
		arg, err := p.binary(0)
		if err != nil {
			return nil, err
		}
		args = append(args, arg)
		if end, ok = p.accept(",)"); !ok {
			return nil, fmt.Errorf(`a ")" is missing after the arguments of %s`, name)
		}
	}
	if f.arity != 0 && f.arity != len(args) {
		return nil, fmt.Errorf("%s takes %d arguments, and has %d", name, f.arity, len(args))
	}
	return func(r *rand.Rand, variables []number) (result number, err error) {
		values := make([]number, len(args))
		for i, arg := range args {
			if values[i], err = arg(r, variables); err != nil {
				return number{}, err
			}
		}
		return f.call(r, values)
	}, nil
}
