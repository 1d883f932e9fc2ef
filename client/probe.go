package client

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/serve/protocol"
)

// probeEvery is the longest time between looks at other nodes, and how long each may take.
const probeEvery = 3 * time.Second

// fresherNode ends a link whose node is behind when another is not.
type fresherNode struct{ node *node }

func (*fresherNode) Error() string { return "the node is behind, and another one is not" }

// probe leaves the session's node if another says that it is ready. A client cannot tell a node that
// is cut off from a primary that is down, and leaving would help only in the first case.
func (s *session) probe(ctx context.Context) {
	other := s.client.nodes.other(s.node)
	if s.heard.Before(s.nextProbe) {
		return
	}
	s.nextProbe = s.heard.Add(jitter(probeEvery))
	url := other.url
	go func() {
		if s.client.isReady(ctx, url) {
			_ = s.link.drop(&fresherNode{other})
		}
	}()
}

func (c *Client) isReady(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	l, err := c.dial(ctx, url)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = l.drop(ErrClosed) })
	l.send(&protocol.Request{Kind: protocol.RequestPing})
	batch, err := l.messages(l.conn).AppendBatch(nil)
	if err != nil {
		return false
	}
	record, _, err := new(protocol.Decoder).Next(batch)
	return err == nil && record.Ready
}
