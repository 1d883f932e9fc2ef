package window

import (
	"hash/maphash"

	"github.com/fanlight/fanlight/internal/live/contest"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// field is a window's plans as a contest sees them.
type field struct {
	pass   *Pass
	window *Window
	kind   work
	failed []error
}

// Params implements contest.Field.
func (f *field) Params() uint64 { return f.window.hashParams() }

var paramSeed = maphash.MakeSeed()

func (w *Window) hashParams() uint64 {
	var scratch [128]byte
	key := scratch[:0]
	for i, arg := range w.choice.query.Args {
		if plan.Common(nil).Has(arg) {
			key = value.AppendRow(key, w.spec.Args[i:i+1])
		}
	}
	return maphash.Bytes(paramSeed, key)
}

// Rivals implements contest.Field.
func (f *field) Rivals() (plans []int) {
	f.pass.pause() // Making the plans takes a while, and others must not wait for that.
	for i := range f.window.plans() {
		if f.failed == nil || f.failed[i] == nil {
			plans = append(plans, i)
		}
	}
	return plans
}

// Try implements contest.Field. The plan runs in a set of its own, so it gains nothing from the favourite's cells.
func (f *field) Try(plan int, referee, hurried contest.Referee) (cost int, err error) {
	outer, w := f.pass, f.window.twin()
	// It awaits no shared work, since that may be the favourite's, which waits for it.
	p := &Pass{Reader: outer.Reader, NowMicros: outer.NowMicros, Pause: outer.Pause, Abandoned: outer.Abandoned}
	reported := 0
	report := func() {
		work := p.LookedAt() - reported
		reported += work
		outer.lookedBefore += work
		outer.nextPause -= work
	}
	w.use(f.window.choice.query.Plan(plan))
	err = w.open(p, f.kind, func(cost int) int {
		if report(); p.sharing {
			return hurried(cost)
		}
		return referee(cost)
	})
	if report(); err == nil {
		w.close()
	}
	w.set.publish()
	return p.spent, err
}

// twin makes a window for the same query in a set of its own, where a plan can be measured.
func (w *Window) twin() *Window {
	set := NewSet(w.set.config, new(Router))
	set.Summaries = w.set.Summaries
	return newWindow(set, Spec{Query: w.choice.query, Args: w.spec.Args, Variant: w.spec.Variant}, w.key)
}

// A cost is in rows looked at. Memory counts too, as what is held must also be kept current and be
// collected, and it counts for more beyond modestBytes.
const (
	bytesPerCost, excessBytesPerCost = 28, 8
	modestBytes                      = 144 << 10
)

func costOfBytes(bytes int) int {
	return bytes/bytesPerCost + max(bytes-modestBytes, 0)/excessBytesPerCost
}

// cost is what the work in progress has cost so far.
func (p *Pass) cost() int { return p.lookedAt + costOfBytes(p.set.bytes-p.bytesBefore) }

// expect fails if the work may not go on for so many more rows. That sticks, as a guard may drop the error.
func (p *Pass) expect(rows int) error {
	if p.allowance > 0 && p.cost()+rows > p.allowance {
		excused := p.excuse(true)
		p.allowance = p.referee(p.cost() + rows)
		p.outran = p.allowance == 0
		p.resume(excused)
	}
	if p.outran {
		return contest.ErrOutrun
	}
	return nil
}
