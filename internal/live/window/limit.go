package window

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// limitOp keeps its input sorted, and emits the changes to one slice of it.
//
// With a driver, the input is only a prefix of all rows: those that descend from what the driver
// has read. The operator keeps that prefix a little longer than the slice. When it falls short, the
// driver reads on, at the same position, and the operators between see ordinary insertions.
type limitOp struct {
	*host
	node   *plan.Limit
	input  operator
	driver driver
	rows   sortedRows
	bounds
	started bool
}

// driver gives its rows only up to some place in an order.
type driver interface {
	driven() ([]value.Order, *extent)
	// extend has the next pull give at least n more rows, or all that are left.
	extend(p *Pass, n int) error
	// trim has it take back the rows beyond a shorter extent.
	trim(p *Pass, shorter extent) error
}

// bounds is the ranks from offset up to end.
type bounds struct{ offset, end int }

func boundsOf(env *plan.Env, node *plan.Limit) (bounds, error) {
	offset, count, err := node.Bounds(env)
	if count == 0 || err != nil {
		return bounds{}, err
	}
	return bounds{offset, offset + count}, nil
}

// slack is how many spare rows are kept, so that most removals need no read.
func (b bounds) slack() int { return min(b.end, 4+(b.end-b.offset)/4, 64) }

func (l *limitOp) pull(p *Pass, dst []change) (_ []change, err error) {
	if !l.started {
		if l.bounds, err = boundsOf(p.at(l.args, ""), l.node); err != nil {
			return nil, err
		}
		l.started = true
	}
	start := len(dst)
	dst, err = l.take(p, dst)
	if l.driver != nil && err == nil {
		dst, err = l.fit(p, dst)
	}
	if err != nil {
		return nil, err
	}
	return dst[:start+len(net(dst[start:]))], nil
}

// fit makes the driver read further or less far, until the prefix is about as long as it should be.
func (l *limitOp) fit(p *Pass, dst []change) (_ []change, err error) {
	want := l.end + l.slack()
	order, given := l.driver.driven()
	// Operators above the driver may drop most rows, so each round asks for more.
	for more := want - l.rows.len; l.rows.len < l.end && !given.complete; more *= 2 {
		if err = l.driver.extend(p, more); err != nil {
			return nil, err
		}
		if dst, err = l.take(p, dst); err != nil {
			return nil, err
		}
	}
	if l.rows.len <= want+l.slack() {
		return dst, nil
	}
	p.values = appendKeys(p.values[:0], l.rows.at(want-1), l.node.Order[:len(order)])
	if err = l.driver.trim(p, extentUpTo(order, p.values)); err != nil {
		return nil, err
	}
	return l.take(p, dst)
}

func (l *limitOp) take(p *Pass, dst []change) ([]change, error) {
	changes, err := l.input.pull(p, p.buffer())
	l.rows.reserve(len(changes))
	if _, lent := l.input.(*tap); lent {
		l.trackLent(changes...)
	} else {
		l.track(changes)
	}
	for i := 0; i < len(changes) && err == nil; i++ {
		dst = l.apply(dst, changes[i])
		err = p.examine(1)
	}
	p.recycle(changes)
	return dst, err
}

func (l *limitOp) apply(dst []change, c change) []change {
	if c.Old != "" {
		at := l.rows.mustFind(c.Old)
		rank := l.rows.rank(at)
		if c.New != "" && l.rows.overwrite(at, l.rows.item(c.New)) {
			if l.offset <= rank && rank < l.end {
				dst = append(dst, c)
			}
			return dst
		}
		if rank < l.end { // The rows after it move up: one leaves the slice, and one enters.
			dst = l.appendShift(dst, l.rows.at(max(rank, l.offset)), l.rows.at(l.end))
		}
		l.rows.removeAt(at)
	}
	if c.New != "" {
		if rank := l.rows.rank(l.rows.insert(c.New)); rank < l.end {
			dst = l.appendShift(dst, l.rows.at(l.end), l.rows.at(max(rank, l.offset)))
		}
	}
	return dst
}

// appendShift does not pair the rows, since they are not two versions of one.
func (*limitOp) appendShift(dst []change, leaving, entering value.Row) []change {
	return appendChange(appendChange(dst, change{Old: leaving}), change{New: entering})
}

func (l *limitOp) close() { l.input.close() }
