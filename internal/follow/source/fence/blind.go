package fence

import (
	"context"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// moment is a snapshot, and a position after every commit that it sees.
type moment struct {
	position lsn.Position
	// ended is as decode.EndedSQL gives it. Those are the transactions before next, apart from running.
	ended   int64
	next    uint32
	running []uint32
}

const momentSQL = "SELECT pg_current_wal_insert_lsn() - '0/0', " + decode.EndedSQL +
	", pg_snapshot_xmax(pg_current_snapshot())::xid, ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid)"

// askMoment gives one that the batch fills.
func askMoment(b *batch) *moment {
	var m moment
	b.Queue(momentSQL).QueryRow(scan((*uint64)(&m.position), &m.ended, &m.next, &m.running))
	return &m
}

func (m moment) sees(transaction uint32) bool {
	return int32(transaction-m.next) < 0 && !slices.Contains(m.running, transaction)
}

// blindSpan is what may have changed and changed back before a look, with no sign that it did.
//
// That matters to a commit in the span only if the change back came after it. So nobody need be reset if the span
// has no commit, or if all transactions that ended between its first commit and the look are Fanlight's own.
type blindSpan struct {
	span
	look  moment
	seals decode.ClusterSeals
}

// doubtBlind takes the snapshot of a look that could not tell which roles had changed. The span ends
// when the probes began to tell, or with the commits that will pass before they are asked again. It ends by steadyFrom, unless that is zero.
func (f *Fence) doubtBlind(look moment, steadyFrom lsn.Position) {
	s := blindSpan{span{doubt: attributeDoubt(f.account.catalog), until: max(f.watch.since, f.gate.Needed())}, look, f.config.Seals}
	if steadyFrom != 0 {
		s.until = min(s.until, steadyFrom)
	}
	f.account.unproven = append(f.account.unproven, s)
}

// judge reports whether a change back may have come after one of the next commits. Unless that is final, more commits may show that none did.
func (s blindSpan) judge(coming []*decode.Commit) (doubted, final bool) {
	if coming[0].Position > s.until {
		return false, true
	}
	others := s.look.ended - coming[0].Tally.Ended
	for _, c := range coming {
		own := s.seals.Vouch(c.Tally) && !hasRows(c)
		if !own && c.Position <= s.until {
			return true, true
		}
		if own && s.look.sees(c.Transaction) {
			others--
			// A snapshot counts a subtransaction as ended once it has begun, so the first may have counted those of an older one.
			if int32(c.Transaction-coming[0].Transaction) >= 0 {
				others -= c.Tally.Subtransactions
			}
		}
	}
	if coming[len(coming)-1].Position <= s.look.position {
		return true, false
	}
	return others > 0, true
}

// judgeBlind starts or drops the doubt of each blind span that the next commits decide. If more can be waited for, it leaves the others.
func (a *account) judgeBlind(coming []*decode.Commit, more bool) {
	a.unproven = slices.DeleteFunc(a.unproven, func(s blindSpan) bool {
		doubted, final := s.judge(coming)
		if !final && more {
			return false
		}
		if doubted {
			a.start(s.span)
		}
		return true
	})
}

// foresee judges the blind spans before the first n held commits pass. That may take all of a span's commits.
func (f *Fence) foresee(ctx context.Context, n int) error {
	if len(f.account.unproven) == 0 {
		return nil
	}
	first := slices.IndexFunc(f.gate.Held()[:n], func(c *decode.Commit) bool { return c.Position > f.config.Head })
	if first < 0 {
		return nil
	}
	for asked := false; ; asked = true {
		if f.account.judgeBlind(f.gate.Held()[first:], f.gate.HeldBytes() < queue.MaxBytes); len(f.account.unproven) == 0 {
			return nil
		}
		if !asked {
			f.nudger.wantEntry()
		}
		if err := f.awaitCommits(ctx); err != nil {
			return err
		}
	}
}

// awaitCommits holds at least one more commit.
func (f *Fence) awaitCommits(ctx context.Context) error {
	for {
		if n, err := f.take(); err != nil || n > 0 {
			return err
		}
		select {
		case <-f.config.In.Filled():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
