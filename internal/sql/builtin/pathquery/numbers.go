package pathquery

import (
	"math"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/jsonpath"
)

// maxDigits bounds the operands of arithmetic, which takes more than linear time.
const maxDigits = 1000

var arithmetic = map[jsonpath.Op]func(a, b value.Value) (value.Value, error){
	"+": numeric.Add, "-": numeric.Subtract, "*": numeric.Multiply, "/": numeric.Divide, "%": numeric.Remainder,
}

func (r *run) number(d item) value.Value {
	r.work -= 4 * len(d)
	v, _ := value.Parse(value.Of(value.BaseNumeric), string(d)) // It was printed from one.
	return v
}

func itemOf(v value.Value, err error) (item, error) {
	if err != nil {
		return "", mismatch{err}
	}
	return item(v.String()), nil
}

// compute gives the one item of a predicate, an operator or a method.
func (r *run) compute(n *node, d item) (item, error) {
	switch {
	case n.Op == ".type()":
		return item(`"` + d.Type() + `"`), nil
	case n.Op == ".double()":
		return double(d)
	case n.Op.IsMethod() && d.Type() != value.JSONNumber:
		return "", newMismatch(nonNumericItem, "jsonpath item method "+string(n.Op)+" can only be applied to a numeric value")
	case n.Op.IsMethod() && len(d) > maxDigits:
		return "", errTooComplex
	case n.Op == ".abs()":
		return itemOf(numeric.Abs(r.number(d)), nil)
	case n.Op == ".floor()":
		return itemOf(numeric.Floor(r.number(d)))
	case n.Op == ".ceiling()":
		return itemOf(numeric.Ceil(r.number(d)))
	case arithmetic[n.Op] == nil:
		holds, err := r.test(n, d)
		return item(holds), err
	}
	left, err := r.list(n.Args[0], d, true)
	if err != nil {
		return "", err
	}
	switch right, err := r.list(n.Args[1], d, true); {
	case err != nil:
		return "", err
	case len(left) != 1 || len(right) != 1 || left[0].Type() != value.JSONNumber || right[0].Type() != value.JSONNumber:
		return "", newMismatch(singletonRequired, "an operand of jsonpath operator "+string(n.Op)+" is not a single numeric value")
	case len(left[0]) > maxDigits || len(right[0]) > maxDigits:
		return "", errTooComplex
	default:
		r.work -= 8 * workPerStep
		return itemOf(arithmetic[n.Op](r.number(left[0]), r.number(right[0])))
	}
}

func (r *run) signed(n *node, d item, out *[]item) error {
	items, err := r.list(n.Args[0], d, true)
	for i := 0; i < len(items) && err == nil; i++ {
		switch d := items[i]; {
		case d.Type() != value.JSONNumber && out == nil && n.Next == nil:
		case d.Type() != value.JSONNumber:
			err = newMismatch(numberNotFound, "operand of a unary jsonpath operator is not a numeric value")
		case n.Op == jsonpath.Minus:
			err = r.chain(n.Next, item(r.number(d).Negated().String()), out)
		default:
			err = r.chain(n.Next, d, out)
		}
	}
	return err
}

// double leaves a number as it is, if it fits. A string becomes the digits that a float is sure of.
func double(d item) (item, error) {
	text := string(d)
	if d.Type() == value.JSONString {
		text, _ = d.Unquote() // jsonb has no escape that text cannot hold.
	}
	v, err := value.Parse(value.Of(value.BaseFloat8), text)
	switch f := v.Float(); {
	case len(d) > maxDigits:
		return "", errTooComplex
	case d[0] == '"' && err != nil && strings.Contains(strings.ToLower(text), "0x"):
		return "", sqlerr.Unsupported(".double() of a hexadecimal number")
	case err != nil || math.IsInf(f, 0) || math.IsNaN(f):
		return "", newMismatch(nonNumericItem, "argument of jsonpath item method .double() is invalid for type double precision")
	case d[0] == '"':
		return itemOf(value.Parse(value.Of(value.BaseNumeric), strconv.FormatFloat(f, 'g', 15, 64)))
	default:
		return d, nil
	}
}
