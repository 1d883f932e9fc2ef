package pathquery

import (
	"errors"
	"strconv"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/jsonpath"
)

const (
	invalidSubscript  sqlerr.Code = "22033"
	nonNumericItem    sqlerr.Code = "22036"
	singletonRequired sqlerr.Code = "22038"
	arrayNotFound     sqlerr.Code = "22039"
	memberNotFound    sqlerr.Code = "2203A"
	numberNotFound    sqlerr.Code = "2203B"
	objectNotFound    sqlerr.Code = "2203C"
)

// errFound ends a search for any item.
var errFound = errors.New("an item was found")

// run is one evaluation. Its steps append to a list of items. With none, they stop at the first.
type run struct {
	*Query
	Input
	lax bool
	// forgiving makes nothing of a missing key or a wrong type.
	forgiving bool
	// testing counts the predicates that are being tested.
	testing int
	current item
	last    int
	work    int
}

func (r *run) spend(bytes int) error {
	if r.work -= workPerStep + bytes; r.work < 0 {
		return errTooComplex
	}
	return nil
}

// list gives the items of a chain. To unwrap is to put an array's elements in its place, in lax mode.
func (r *run) list(n *node, d item, unwrap bool) (items []item, err error) {
	if err = r.chain(n, d, &items); err != nil || !unwrap || !r.lax || len(items) == 1 && items[0][0] != '[' {
		return items, err
	}
	var flat []item
	for _, each := range items {
		if each[0] != '[' {
			flat = append(flat, each)
		} else if err := r.children(nil, each, &flat); err != nil {
			return nil, err
		}
	}
	return flat, nil
}

func (r *run) exists(n *node, d item) (bool, error) {
	if !r.lax { // Any later error counts.
		items, err := r.list(n, d, false)
		return len(items) > 0, err
	}
	if err := r.chain(n, d, nil); !errors.Is(err, errFound) {
		return false, err
	}
	return true, nil
}

// chain passes an item through a node and those after it.
func (r *run) chain(n *node, d item, out *[]item) error {
	switch err := r.spend(0); {
	case err != nil:
		return err
	case n == nil && out == nil:
		return errFound
	case n == nil:
		*out = append(*out, d)
		return r.spend(len(d))
	case r.lax && d[0] == '[' && unwraps(n.Op):
		return r.each(d, func(element item) error { return r.step(n, element, out) })
	}
	return r.step(n, d, out)
}

func unwraps(op jsonpath.Op) bool {
	return op == jsonpath.Key || op == jsonpath.AnyKey || op == jsonpath.Filter || op.IsMethod() && op != ".type()" && op != ".size()"
}

func (r *run) each(d item, visit func(item) error) error {
	for key, child := range d.Items() {
		if err := r.spend(len(key) + len(child)); err != nil {
			return err
		} else if err := visit(child); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) children(next *node, d item, out *[]item) error {
	return r.each(d, func(child item) error { return r.chain(next, child, out) })
}

func (r *run) misshapen(code sqlerr.Code, message string) error {
	if r.forgiving {
		return nil
	}
	return newMismatch(code, message)
}

func (r *run) step(n *node, d item, out *[]item) (err error) {
	switch n.Op {
	case jsonpath.Literal:
		d = item(n.Text)
	case jsonpath.Root:
		d = r.Target
	case jsonpath.Current:
		d = r.current
	case jsonpath.Last:
		d = item(strconv.Itoa(r.last))
	case jsonpath.Variable:
		if d = r.member(r.Variables, n.Text); d == "" {
			return sqlerr.New(sqlerr.UndefinedObject, "could not find jsonpath variable %s", value.Literal(n.Text))
		}
	case jsonpath.Key:
		if d = r.member(d, n.Text); d == "" {
			return r.misshapen(memberNotFound, "a JSON item is no object, or does not contain a key of the jsonpath")
		}
	case jsonpath.AnyKey:
		if d[0] != '{' {
			return r.misshapen(objectNotFound, "jsonpath wildcard member accessor can only be applied to an object")
		}
		return r.children(n.Next, d, out)
	case jsonpath.AnyElement, jsonpath.Elements, ".size()":
		return r.ofArray(n, d, out)
	case jsonpath.AnyLevel:
		return r.descend(n, d, 0, out)
	case jsonpath.Filter:
		outer := r.current
		r.current = d
		holds, err := r.test(n.Args[0], d)
		r.current = outer
		if holds != yes || err != nil {
			return err
		}
	case jsonpath.Plus, jsonpath.Minus:
		return r.signed(n, d, out)
	default:
		if d, err = r.compute(n, d); err != nil {
			return err
		}
	}
	return r.chain(n.Next, d, out)
}

func (r *run) member(d item, quoted string) item {
	if d[0] == '{' {
		for key, child := range d.Items() {
			r.work -= len(key) + len(child)
			if string(key) == quoted {
				return child
			}
		}
	}
	return ""
}

// ofArray takes the steps that want an array. In lax mode anything else is an array of itself.
func (r *run) ofArray(n *node, d item, out *[]item) error {
	elements := []item{d}
	switch {
	case d[0] != '[' && !r.lax:
		return r.misshapen(arrayNotFound, "a jsonpath array accessor or .size() can only be applied to an array")
	case d[0] == '[' && n.Op == jsonpath.AnyElement:
		return r.children(n.Next, d, out)
	case d[0] == '[':
		elements = nil
		if err := r.children(nil, d, &elements); err != nil {
			return err
		}
	}
	switch n.Op {
	case jsonpath.AnyElement:
		return r.chain(n.Next, d, out)
	case jsonpath.Elements:
		return r.subscripts(n, d, elements, out)
	default:
		return r.chain(n.Next, item(strconv.Itoa(len(elements))), out)
	}
}

func (r *run) subscripts(n *node, d item, elements []item, out *[]item) (err error) {
	outer := r.last
	defer func() { r.last = outer }()
	for ends := n.Args; len(ends) > 0 && err == nil; ends = ends[2:] {
		r.last = len(elements) - 1
		var from, to int
		from, err = r.index(ends[0], d)
		to = from
		if ends[1] != nil && err == nil {
			to, err = r.index(ends[1], d)
		}
		if err == nil && (from < 0 || from > to || to > r.last) {
			err = r.misshapen(invalidSubscript, "jsonpath array subscript is out of bounds")
		}
		for i := max(from, 0); i <= min(to, len(elements)-1) && err == nil; i++ {
			r.last = outer // The steps that follow are outside these brackets.
			err = r.chain(n.Next, elements[i], out)
		}
	}
	return err
}

func (r *run) index(n *node, d item) (int, error) {
	items, err := r.list(n, d, false)
	if err != nil {
		return 0, err
	}
	if len(items) == 1 && items[0].Type() == value.JSONNumber {
		whole, _ := r.number(items[0]).Truncate(0) // Dropping digits cannot overflow.
		if i, small := whole.Small(); small && i == int64(int32(i)) {
			return int(i), nil
		}
	}
	return 0, newMismatch(invalidSubscript, "jsonpath array subscript is not a single number within integer range")
}

func (r *run) descend(n *node, d item, level int, out *[]item) error {
	first, last := n.Levels[0], n.Levels[1]
	if level >= first && (level <= last) || first == jsonpath.LastLevel && last == first && level > 0 && d[0] != '[' && d[0] != '{' {
		outer := r.forgiving
		r.forgiving = true
		err := r.chain(n.Next, d, out)
		// PostgreSQL forgets a mismatch of a container itself, unless it has raised that already.
		forgotten := level == 0 && (r.Silent || r.testing > 0) && (d[0] == '[' || d[0] == '{')
		r.forgiving = outer
		if err != nil && (!forgotten || !isMismatch(err)) {
			return err
		}
	}
	if level >= last {
		return nil
	}
	return r.each(d, func(child item) error { return r.descend(n, child, level+1, out) })
}
