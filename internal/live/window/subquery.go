package window

import (
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// subqueries is a Pass as expressions see it.
type subqueries Pass

// First implements plan.Subqueries.
func (s *subqueries) First(sub *plan.Subplan, args []value.Value) (value.Row, int, error) {
	p, inThePast := (*Pass)(s), s.inThePast
	s.inThePast = false
	found, err := p.answer(sub, args, inThePast)
	s.inThePast = inThePast
	return found.row, found.count, err
}

// answer takes a subquery's answer from a trace, an alarm, a list, a keyring or a cell.
func (p *Pass) answer(sub *plan.Subplan, args []value.Value, inThePast bool) (answer, error) {
	d, key := p.reader(), p.cellKey(sub, args)
	if r, ok := d.owner.(*tracer); ok {
		if found, ok := r.recall(key, inThePast); ok {
			return found, nil
		}
	}
	if d.findAmongFew(key) == nil {
		switch s, test := p.directTest(d, sub); {
		case test == nil:
		case test.Kind == plan.Listed:
			return presence(p.isListed(test, args, inThePast))
		default:
			return presence(s.hasCome(p, test, args[0], inThePast))
		}
		k, err := p.keyringFor(d, sub, args, key)
		if err != nil {
			return answer{}, err
		}
		if k != nil {
			if found, costly, err := k.ask(p, d, args, inThePast); !costly || err != nil {
				return found, err
			}
			key = p.cellKey(sub, args)
		}
	}
	c, err := p.read(sub, key)
	switch {
	case err != nil:
		return answer{}, err
	case inThePast:
		return answerBefore(&c.rows, c.delta), nil
	default:
		return c.answer(), nil
	}
}

func presence(found bool, err error) (answer, error) {
	if !found {
		return answer{}, err
	}
	return answer{noColumns, 1}, nil
}

// directTest finds the Moment or the Listed that a scanner is testing a row with, if that is what a subplan is.
func (p *Pass) directTest(d *dependent, sub *plan.Subplan) (*scanner, *plan.RowTest) {
	s, _ := d.owner.(*scanner)
	if r, ok := d.owner.(*tracer); ok {
		s = r.scanner
	}
	for i := 0; s != nil && i < len(s.scan.tests) && p.env.Row != ""; i++ {
		if test := &s.scan.tests[i]; (test.Kind == plan.Moment || test.Kind == plan.Listed) && test.Plan == sub {
			return s, test
		}
	}
	return nil, nil
}

// reader is the dependent of the expression in progress.
func (p *Pass) reader() *dependent {
	if p.dependent == nil {
		p.dependent = &newMappedRow().dependent
	}
	return p.dependent
}

// read gives a cell to the expression in progress.
func (p *Pass) read(sub *plan.Subplan, key []byte) (*cell, error) {
	d, saved := p.reader(), p.saveEnv()
	c, err := p.cellWithKey(d, sub, key)
	saved.restore(p)
	return c, err
}

// savedEnv is the state of an expression in progress. Computing a cell evaluates others in the same
// environment, and must put that back.
type savedEnv struct {
	dependent *dependent
	args      []value.Value
	row       value.Row
}

func (p *Pass) saveEnv() savedEnv { return savedEnv{p.dependent, p.env.Args, p.env.Row} }

func (s savedEnv) restore(p *Pass) { p.dependent, p.env.Args, p.env.Row = s.dependent, s.args, s.row }

// answerBefore is what some rows gave before the changes that led to them.
func answerBefore(rows *sorted.Rows, changes []change) answer {
	row, count := value.Row(""), rows.Len
	for _, ch := range changes {
		if count -= rowsAdded(ch); ch.Old != "" {
			row = ch.Old
		}
	}
	if count != 1 || row != "" {
		return answer{row, min(count, 2)}
	}
	// Rows have only come. The one that was there is that which they leave over.
	came := make(map[value.Row]int, len(changes))
	for _, ch := range changes {
		came[ch.New]++
	}
	for row = range rows.All() {
		if came[row]--; came[row] < 0 {
			break
		}
	}
	return answer{row, 1}
}
