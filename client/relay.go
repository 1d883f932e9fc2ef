package client

import (
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// Relay is the client with which a node serves server-sent events. Applications have no use for it.
//
// It resumes results whose rows another program holds. Its node sends them ahead of the steps, if their hashes are
// right. It must not connect twice.
type Relay struct {
	*Client
	Subscriptions []*Subscription
}

// RowMeter is a Relay's connection that counts what it holds. The rows of a resume all come before any event.
type RowMeter interface {
	// ReplaceRows says what the input so far has come to. It fails if there is no room for that.
	ReplaceRows(gone, come []Row) error
}

// Start resumes the queries with their claims, or subscribes to them if there are none.
func (r *Relay) Start(config Config, queries []Query, from protocol.Standpoint, claims []protocol.Claim) error {
	_, err := start(config, func(c *Client) {
		r.Client, c.relays = c, true
		c.history, c.position, c.commitMicros = from.History, from.Position, from.CommitMicros
		for i, query := range queries {
			s := c.Subscribe(query)
			if claims != nil {
				s.history, s.cursor, s.recalled = from.History, claims[i].Cursor, &claims[i]
			}
			r.Subscriptions = append(r.Subscriptions, s)
		}
	})
	return err
}

// Standpoint is for Config.OnEvent and Config.OnFresh.
func (r *Relay) Standpoint() protocol.Standpoint {
	return protocol.Standpoint{History: r.history, Position: r.position, CommitMicros: r.commitMicros}
}

func (c *Client) recall(record *protocol.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, held := c.subscriptions[record.ID], &record.Held
	if s == nil {
		return nil
	}
	if s.recalled == nil || c.link.served || held.From > len(s.rows) {
		return protocol.Violation("held rows came for subscription %d, which does not await them", record.ID)
	}
	if meter, ok := c.link.conn.(RowMeter); ok {
		if err := meter.ReplaceRows(s.rows[held.From:], held.Rows); err != nil {
			return err
		}
	}
	s.columns, s.rows = held.Columns, append(s.rows[:held.From], held.Rows...)
	return nil
}
