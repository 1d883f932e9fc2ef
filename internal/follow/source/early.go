package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A large transaction is sent early, while it runs, so that little of it is left at its commit.
//
// Five things make a node ask PostgreSQL for whole commits instead, until the transactions that were
// open then have ended. Its sender can fail on one that has rolled back DDL, and would do so each
// time. It can send what was rolled back, as decode.Omissions explains, or rows in an old form,
// as fence.ErrOpenDuringChange does. It can leave out an origin, as checkClock explains. And open transactions
// may have more subtransactions than can be noted in memory here.
const (
	beforeCommit = "proto_version '2', streaming 'on'"
	atCommit     = "proto_version '1'"
	// The second publication is for tables whose rows an index identifies.
	fromStandIn    = ", publication_names 'fanlight', messages 'true'"
	fromPostgreSQL = ", publication_names 'fanlight,fanlight_by_index', messages 'true'"
	// sendBlocks has PostgreSQL send a block whenever it holds this much of open transactions.
	sendBlocks = "SET logical_decoding_work_mem = '256kB'"

	// One transaction keeps maxHeldBytes of messages in memory, and the rest on disk. It bounds what a scribe takes too.
	maxHeldBytes  = 16 << 20
	maxEarlyBytes = 256 << 20
	// A transaction that must be read again whole is read on up to maxWastedBytes, since it may yet roll back.
	maxWastedBytes = 1 << 20
	// lateFor is the least time with whole commits, because each new stream is a short pause.
	lateFor = time.Minute
	// maxDisorder is more than a commit's time lies before that of the commit ahead of it.
	maxDisorder = time.Second
)

// streamOptions gives the options to start a stream with, and the commands that prepare its connection. A private
// slot may not outlive a failure, so it always gets whole commits.
func (s *Source) streamOptions(cat *catalog.Catalog) (options string, commands []string) {
	switch {
	case !cat.OnPostgreSQL():
		return beforeCommit + fromStandIn, nil
	case s.late.Load() || s.config.Private:
		return atCommit + fromPostgreSQL, nil
	}
	return beforeCommit + fromPostgreSQL, []string{sendBlocks}
}

// checkEarly takes a message of PostgreSQL's before the decoder does.
func (st *Stream) checkEarly(ctx context.Context, decoder *decode.Decoder, message []byte, position lsn.Position) error {
	if s := st.source; decoder.EarlyBytes() > s.maxEarlyBytes {
		return s.turnLate(fmt.Errorf("open transactions take more than %d MiB", s.maxEarlyBytes>>20))
	}
	return st.checkOmissions(ctx, decoder.Vet(message, position))
}

// checkArriving gives up on a transaction that the fence would refuse at its commit. PostgreSQL would
// otherwise decode all of it twice.
func (st *Stream) checkArriving(decoder *decode.Decoder) error {
	if transaction, sentFrom, bytes := decoder.Arriving(); bytes > maxWastedBytes && st.fence.OpenDuringChange(transaction, sentFrom) {
		return st.source.turnLate(fence.ErrOpenDuringChange)
	}
	return nil
}

// checkClock takes each commit with its time. PostgreSQL does not announce an origin that is set after a
// transaction's first block, so a time that cannot be the primary's may be an origin's.
func (st *Stream) checkClock(c *decode.Commit, at time.Duration) error {
	switch {
	case c.Replicated:
	case st.fence != nil && c.SentFrom != 0 && (at > st.holdback.SentAt || at < time.Duration(st.committedAt.Load())-maxDisorder):
		return st.source.turnLate(errors.New("a large transaction's time is not the database's"))
	default:
		st.committedAt.Store(int64(at))
	}
	return nil
}

// checkFence takes the error that ended a fence.
func (s *Source) checkFence(err error) error {
	switch {
	case errors.Is(err, fence.ErrOpenDuringChange):
		return s.turnLate(err)
	case errors.Is(err, fence.ErrBlind):
		return fmt.Errorf("%w: %w", ErrUnprepared, err)
	}
	return err
}

func (s *Source) turnLate(cause error) error {
	s.late.Store(true)
	return fmt.Errorf("%w, for whole commits only: %w", ErrReopen, cause)
}

// endLate ends a stream of whole commits once no transaction is left from before a position. It waits
// until the slot has passed the last large one, which the next stream would read again, and until no
// table is being copied, which it would start again.
func (st *Stream) endLate(ctx context.Context, opened lsn.Position) error {
	cat, _ := st.fence.Catalog()
	if slices.ContainsFunc(cat.Tables, func(t *catalog.Table) bool { return t.Copying != 0 && t.CopyFailure == "" }) {
		return nil
	}
	slot, err := st.source.Slot(ctx, st.generation)
	if err == nil && slot.Restart > opened && !st.Costly() && uint64(slot.Confirmed) >= st.costlyAt.Load() {
		st.source.late.Store(false)
		st.stop(fmt.Errorf("%w, for large transactions before their commits", ErrReopen))
	}
	return err
}
