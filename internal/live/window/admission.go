package window

import (
	"github.com/fanlight/fanlight/internal/base/memory"
)

const (
	// The costly work of one memory.Queue may have made a workShare of the node's bound, up to roomyBytes or a user's limit.
	workShare, roomyBytes = 8, 256 << 20
	// After reservedPauses of about a millisecond, work has only what it has made, so that mere computing holds up nobody.
	reservedPauses = 50
	// A node is crowded while it is past its bound, and has a crowdedShare of that in progress.
	crowdedShare = 64
)

// ticket is one call of Open or Advance, with all the plans that it tries.
type ticket struct {
	// made is the bytes of all its passes.
	made, pauses int
	// sharing counts its passes that others may be waiting for. It must not wait for them in turn.
	sharing int
	// refused is set once it has given up waiting. No other plan waits again.
	refused error
	// endFrugality is set once it has met a crowded node.
	endFrugality func()
	set          *Set
	// work is nil until it has proved costly.
	work *memory.Work
}

// enter begins a call of Open or Advance, which must end with leave.
func (p *Pass) enter(set *Set, job Job) {
	p.job, p.irrevocable = job, false
	p.ticket, p.own.set = &p.own, set
}

func (p *Pass) leave() {
	if p.own.work != nil {
		p.own.work.End()
	}
	if end := p.own.endFrugality; end != nil {
		end()
	}
	p.job, p.own = Job{}, ticket{}
}

// spareGarbage keeps the rows of refused work from doubling a crowded node's heap.
func (t *ticket) spareGarbage(config *Config) {
	bound, working := int64(config.bound()), config.Memory.Used(memory.Working)
	if t.endFrugality == nil && bound > 0 && working > bound/crowdedShare && working+config.Memory.Used(memory.Windows) > bound {
		t.endFrugality = memory.BeFrugal()
	}
}

func (t *ticket) unreserve() {
	if t.work != nil {
		t.work.Idle()
	}
}

// paused is the Pause of a Pass's meter.
func (p *Pass) paused() {
	if t := p.ticket; t.work != nil {
		t.pauses++
		if t.pauses == reservedPauses {
			t.unreserve()
		}
	}
	p.job.Worker.Pause()
	p.env.Meter.Fail(p.abandoned())
}

// proceed returns once there is room for the work to go on. It fails if that cannot be waited for.
func (t *ticket) proceed(job *Job) error {
	if t.sharing > 0 {
		return nil
	}
	if t.work == nil {
		config := t.set.config
		room := min((config.bound()+workShare-1)/workShare, max(roomyBytes, config.HeldBytes))
		queue := memory.Queue{Starts: job.Kind.IsNew(), Visitors: t.set.User == "", RoomBytes: room, Kind: job.Line}
		t.work = new(config.Memory.Begin(queue, memory.PayerOf(t.set.User)))
	}
	if t.work.Grow(t.made, job.Worker.Wait) != nil {
		return errNodeFull
	}
	return nil
}
