package fence

import (
	"context"
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// attach gives the fence its session, and a gate.
func (f *Fence) attach(w *watch) {
	f.watch, f.gate = w, gate.New(gate.Config{
		Head: f.config.Head, HeadInDoubt: f.config.Catalog.Doubt != nil, PageBytes: w.pageBytes,
		Witness: f.config.Witness && w.pageBytes == physical.PageBytes,
	}, w.migrations)
}

// serveGate tells the gate all news, passes what it clears, and does what it asks. Queries run under asking, which outlasts ctx.
func (f *Fence) serveGate(ctx, asking context.Context, glances *glances) error {
	timer := time.NewTimer(idleEvery)
	for ctx.Err() == nil {
		var ended error
		if f.gate.HeldBytes() < queue.MaxBytes {
			_, ended = f.take()
		}
		for len(glances.answers) > 0 {
			f.hearGlance(<-glances.answers)
		}
		f.hearWitness()
		err := f.passCleared(ctx)
		if err != nil || ended != nil {
			return errors.Join(err, ended)
		}
		switch q := f.gate.Next(time.Now()); q.Kind {
		case gate.Wait:
			timer.Reset(time.Until(q.Until))
			f.awaitNews(ctx, timer, glances)
		case gate.TakeGlance:
			err = glances.ask(f.watch.withEpochs(q.Ended))
		case gate.MakeRound:
			err = f.round(asking)
		case gate.CallWitness:
			f.callWitness(ctx, q.From)
		case gate.DismissWitness:
			f.loseWitness(errWitnessBehind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// take holds the commits that have come, and counts them.
func (f *Fence) take() (int, error) {
	commits, err := f.config.In.Poll()
	f.noteHarmless(commits)
	f.gate.Hold(commits, time.Now())
	return len(commits), err
}

func (f *Fence) passCleared(ctx context.Context) error {
	f.gate.SetChores(f.chores())
	cleared := f.gate.Cleared(time.Now())
	f.awaited.Store(f.gate.Awaited())
	f.noteWitnessed()
	if err := f.foresee(ctx, cleared); err != nil {
		return err
	}
	return f.pass(ctx, cleared)
}

func (f *Fence) awaitNews(ctx context.Context, timer *time.Timer, glances *glances) {
	filled := f.config.In.Filled()
	if f.gate.HeldBytes() >= queue.MaxBytes {
		filled = nil
	}
	if f.witness != nil {
		f.witness.Await(f.gate.AwaitedOfWitness())
	}
	select {
	case <-filled:
	case answer := <-glances.answers:
		f.hearGlance(answer)
	case <-f.testified:
	case <-f.stirred:
		f.gate.Stir(time.Now())
	case <-timer.C:
	case <-ctx.Done():
	}
}

// hearGlance leaves a failure for the round that follows to report.
func (f *Fence) hearGlance(answer glanceAnswer) {
	if answer.err != nil || answer.loadedMicros != f.watch.loadedMicros {
		f.gate.Glanced(nil)
		return
	}
	f.watch.next, f.tickedAt = answer.Snapshot.Next, answer.askedAt.Add(min(answer.Took, idleEvery))
	f.gate.Glanced(&answer.Glance)
}
