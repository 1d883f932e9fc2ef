package cluster

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// handler is the network's view of the Cluster.
type handler struct{ *Cluster }

func (h handler) Receive(status member.Status) {
	if h.hearTimeline(status) {
		h.tell(func(m *member.Member, now time.Duration) { m.Receive(now, status) })
	}
}

func (h handler) Gone(address string) {
	h.tell(func(m *member.Member, _ time.Duration) { m.Gone(address) })
}

func (h handler) Serve(ctx context.Context, request peer.Request, sender *peer.Sender) (err error) {
	if request.For != 0 && request.For != h.member.Incarnation() {
		return errors.New("this node has restarted since")
	}
	if request.Kind == peer.Question {
		return h.answer(ctx, request.Question, sender)
	}
	if request.Kind == peer.Revocations {
		return h.serveRevocations(request.Question, sender)
	}
	if request.Kind == peer.Revoke {
		return h.serveRevoke(ctx, request.Question, sender)
	}
	held := h.holding.Load()
	if held == nil || held.History() != request.History {
		return errors.New("this node does not hold that history")
	}
	if request.Kind == peer.Checkpoint && request.Format < replica.Format {
		// Release 0.2.0 would put it in the place of its own before it looks.
		return errors.New("this node's checkpoint is of a later release: upgrade the node that needs it")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(held.ctx, cancel)()
	if request.Kind == peer.Checkpoint {
		err = held.Send(io.MultiWriter(sender, replica.Progress(func(bytes int) error {
			h.metrics.sentBytes.Add(float64(bytes))
			return ctx.Err()
		})), request.Kept...)
	} else {
		err = h.relay(ctx, held.Cursor(request.After), request.Format, sender)
	}
	if errors.Is(err, changelog.ErrCorrupt) {
		h.react(held, err)
	}
	return err
}

func (c *Cluster) relay(ctx context.Context, cursor *replica.Cursor, peerFormat int, sender *peer.Sender) error {
	defer cursor.Close()
	writer := chain.NewWriter(func(header, body []byte) error {
		c.metrics.sentBytes.Add(float64(len(header) + len(body)))
		return sender.Frame(header, body)
	})
	return cursor.Each(ctx, func(batches []*chain.Batch) error {
		for _, batch := range batches {
			if !replica.Follows(peerFormat, batch) {
				return errors.Join(sender.Flush(), errors.New("the log goes on with a large table's copy or without some columns, which needs a later release: upgrade the node that needs it"))
			}
			if err := writer.Batch(batch); err != nil {
				return err
			}
		}
		return sender.Flush()
	}, func(parts []*entry.Part) error { return errors.Join(writer.Parts(parts), sender.Flush()) })
}
