package builtin

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

var errNotPulled = errors.New("no more rows are wanted")

// Lockstep gives the rows of two functions side by side, with NULLs for the one that ends first.
// It takes the arguments of both.
func Lockstep(left, right *SetFunc) *SetFunc {
	both := &SetFunc{
		Name: fmt.Sprintf("(%s%v beside %s%v)", left.Name, left.Args, right.Name, right.Args), Infallible: left.Infallible && right.Infallible,
		Args: slices.Concat(left.Args, right.Args), Columns: slices.Concat(left.Columns, right.Columns), Results: slices.Concat(left.Results, right.Results),
	}
	both.Eval = func(args []value.Value, yield func([]value.Value) error) error {
		args, row := slices.Clone(args), make([]value.Value, len(both.Results))
		next, stop := iter.Pull2(right.all(args[len(left.Args):]))
		defer stop()
		// emit reports whether either side has a row.
		emit := func(ofLeft []value.Value) (bool, error) {
			ofRight, err, more := next()
			if err != nil || !more && ofLeft == nil {
				return false, err
			}
			clear(row)
			copy(row, ofLeft)
			copy(row[len(left.Results):], ofRight)
			return true, yield(row)
		}
		err := left.Eval(args[:len(left.Args)], func(ofLeft []value.Value) error {
			_, err := emit(ofLeft)
			return err
		})
		for more := true; more && err == nil; {
			more, err = emit(nil)
		}
		return err
	}
	return both
}

// all yields the rows, and then any error.
func (f *SetFunc) all(args []value.Value) iter.Seq2[[]value.Value, error] {
	return func(yield func([]value.Value, error) bool) {
		wanted := true
		err := f.Eval(args, func(row []value.Value) error {
			wanted = wanted && yield(row, nil)
			if !wanted {
				return errNotPulled
			}
			return nil
		})
		if err != nil && wanted {
			yield(nil, err)
		}
	}
}
