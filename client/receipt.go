package client

import (
	"context"
	"slices"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// ReceiptSQL gives a receipt for the transaction that it runs in, as one row of one text. Run it just before the
// commit, and pass that text to [Client.WaitForWrite] after the commit.
const ReceiptSQL = receipt.SQL

// The errors of [Client.WaitForWrite]. After either, a write that is safe to repeat can be made again.
var (
	// ErrLostWrite says that the database has no commit with the receipt.
	ErrLostWrite = &Error{Code: "08007", Message: "the database lacks this write: it was rolled back, or a failover lost it"}
	// ErrUnknownWrite says that the node has not seen, or has forgotten, the commits among which the write would be.
	ErrUnknownWrite = &Error{Code: "08007", Message: "the node cannot tell whether the database has this write"}
)

// stage is how fresh the client is, for one wait. The node is asked again at each.
type stage int

const (
	// Only a commit that is found counts, and saves a round trip.
	stageEarly stage = iota
	// The results are fresh as of the call, but a former primary may have proved that.
	stageFresh
	stageFinal
)

// inquiry is what a wait has asked and heard about its receipt.
type inquiry struct {
	receipt string
	// id is that of the last request, or zero. That was made on link, in history and at stage.
	id      uint32
	link    *link
	history History
	stage   stage
	// finding is nil until that is answered.
	finding *receipt.Finding
}

// WaitForWrite returns when every result includes the write that a receipt names: see [ReceiptSQL]. Like
// [Client.WaitFor], it waits for a heartbeat that began after the call. If the write has not come about 2 seconds after
// the call, and the client is live, it gives [ErrLostWrite] or [ErrUnknownWrite].
func (c *Client) WaitForWrite(ctx context.Context, text string) error {
	r, err := receipt.Parse(text)
	if err != nil {
		return err
	}
	return c.wait(ctx, &waiter{position: r.After, needsProof: true, inquiry: &inquiry{receipt: text}})
}

func (c *Client) takeFinding(record *protocol.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.waiters, func(w *waiter) bool { return w.inquiry != nil && w.inquiry.id == record.ID })
	if i < 0 {
		return
	}
	w := c.waiters[i]
	w.inquiry.finding = new(record.Finding)
	if record.Finding.Outcome == receipt.Committed {
		if w.position = record.Finding.Position; w.position > c.position {
			c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: w.position})
		}
	}
	c.releaseWaiters()
}

// The methods from here on need mu.

// inquire asks the node if that is due. It reports whether the present history has the write, or why the wait fails.
func (c *Client) inquire(w *waiter) (found bool, err error) {
	q, stage := w.inquiry, c.stageOf(w)
	// Another node may have been restored with its primary, and follow another past under the same name.
	current := q.link == c.link && q.history == c.history
	if current && q.finding != nil && q.finding.Outcome == receipt.Committed {
		return true, nil
	}
	if c.link == nil || !c.link.served {
		return false, nil
	}
	if !current || q.stage < stage {
		c.lastInquiry++
		*q = inquiry{receipt: q.receipt, id: c.lastInquiry, link: c.link, history: c.history, stage: stage}
		if c.link.findsReceipts {
			c.send(&protocol.Request{Kind: protocol.RequestReceipt, ID: q.id, Receipt: q.receipt, History: c.history, Position: c.position})
		} else {
			q.finding = &receipt.Finding{Outcome: receipt.Unknown}
		}
	}
	switch {
	case q.finding == nil || q.stage < stageFinal:
		return false, nil
	case q.finding.Outcome == receipt.Absent:
		return false, ErrLostWrite
	}
	return false, ErrUnknownWrite
}

func (c *Client) stageOf(w *waiter) stage {
	switch {
	case !c.freshness.covers(w.called):
		return stageEarly
	case c.freshness.covers(w.called.Add(formerPrimaryTime)) && c.freshness.covers(c.interrupted):
		return stageFinal
	}
	return stageFresh
}
