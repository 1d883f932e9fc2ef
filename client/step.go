package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// advance applies a step, or a progress record as a step with no items. If the record is not valid
// it changes nothing.
func (c *Client) advance(record *protocol.Record) error {
	c.mu.Lock()
	if err := c.check(record); err != nil {
		c.mu.Unlock()
		return err
	}
	moved := record.History != c.history || record.Position != c.position
	before, leaves := c.position, c.history != 0 && record.History != c.history
	c.history, c.position, c.commitMicros = record.History, record.Position, record.CommitMicros
	c.setViewer(c.viewer.latest, c.tokens.judged)
	for i := range record.Items {
		c.applyItem(&record.Items[i], before)
	}
	if leaves {
		c.leaveHistory()
	}
	c.mu.Unlock()

	if len(c.changes) > 0 {
		c.emitChanges(Event{CommitTime: time.UnixMicro(record.CommitMicros), First: record.First, Replayed: record.Replayed})
	} else if moved {
		c.emit(Event{Kind: EventProgress})
	}
	return nil
}

// reject ends a subscription that the node turned down without a step.
func (c *Client) reject(record *protocol.Record) {
	c.mu.Lock()
	c.applyItem(&protocol.Item{Kind: protocol.ItemEnd, ID: record.ID, Err: record.Err}, c.position)
	c.mu.Unlock()
	if len(c.changes) > 0 {
		c.emitChanges(Event{})
	}
}

func (c *Client) renewCursor(record *protocol.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.subscriptions[record.ID]; s != nil && s.held() {
		s.cursor = record.Cursor
	}
}

func (c *Client) emitChanges(event Event) {
	event.Kind, event.Changes = EventStep, c.changes
	c.emit(event)
	clear(c.changes)
	c.changes = c.changes[:0]
}

// check finds all that could go wrong in applying a step, so that none is ever half applied.
// Items for subscriptions that have been closed may still be on their way, and are ignored.
func (c *Client) check(record *protocol.Record) error {
	c.steps++
	later := record.History == c.history && record.Position > c.position
	for i := range record.Items {
		item := &record.Items[i]
		s := c.subscriptions[item.ID]
		switch {
		case s == nil:
			continue
		case s.lastStep == c.steps:
			return protocol.Violation("the step at %s names subscription %d twice", record.Position, item.ID)
		case item.Kind == protocol.ItemReset && item.Cursor == "":
			return protocol.Violation("the reset at %s has no cursor", record.Position)
		case item.Kind == protocol.ItemUpdate && (!later || !s.held() || s.staleAt != 0 || !fits(item.Edits, len(s.columns), len(s.rows))):
			return protocol.Violation("the update at %s does not fit subscription %d at %s", record.Position, item.ID, c.position)
		case item.Kind == protocol.ItemStale && (!s.held() || record.History != c.history):
			return protocol.Violation("the step at %s leaves subscription %d stale with no result of its history", record.Position, item.ID)
		}
		s.lastStep = c.steps
	}
	if record.History != c.history {
		for _, s := range c.subscriptions {
			if s.held() && s.lastStep != c.steps {
				return protocol.Violation("the history changed with no reset of subscription %d", s.id)
			}
		}
	}
	return nil
}

// fits reports whether every edit is in range for a result of this size.
func fits(edits []protocol.Edit, columns, rows int) bool {
	for i := range edits {
		edit := &edits[i]
		if edit.Kind != protocol.EditInsert {
			if edit.From >= rows {
				return false
			}
			rows--
		}
		if edit.Kind != protocol.EditRemove {
			if edit.To > rows {
				return false
			}
			rows++
		}
		if edit.Kind == protocol.EditInsert && len(edit.Row) != columns {
			return false
		}
		for _, cell := range edit.Cells {
			if cell.Column >= columns {
				return false
			}
		}
	}
	return true
}

// applyItem applies an item of the step that moved the client on from before.
func (c *Client) applyItem(item *protocol.Item, before Position) {
	s := c.subscriptions[item.ID]
	if s == nil || item.Kind == protocol.ItemStale && s.staleAt != 0 {
		return
	}
	change := Change{Subscription: s, Reason: item.Reason, Err: item.Err}
	switch {
	case item.Kind == protocol.ItemUpdate:
		change.Kind, change.Edits = ChangeUpdate, item.Edits
		for i := range item.Edits {
			s.rows = applyEdit(s.rows, &item.Edits[i])
		}
	case item.Kind == protocol.ItemReset:
		change.Kind = ChangeReset
		if item.Reason == "initial" && s.history != 0 && s.history != c.history {
			change.Reason = "history" // It was refused meanwhile, so the node takes it for new.
		}
		s.history = c.history
		s.cursor, s.columns, s.rows, s.staleAt = item.Cursor, item.Columns, item.Rows, 0
	case item.Kind == protocol.ItemStale:
		change.Kind, s.staleAt = ChangeStale, before
	case item.Err.RetryAfter > 0:
		change.Kind = ChangeRefused
		s.retryAfter(item.Err.RetryAfter)
	default:
		change.Kind = ChangeEnd
		s.end(item.Err)
	}
	s.notify()
	change.Position, change.Columns, change.Rows = cmp.Or(s.staleAt, c.position), s.columns, s.rows
	c.changes = append(c.changes, change)
}

func applyEdit(rows []Row, edit *protocol.Edit) []Row {
	switch edit.Kind {
	case protocol.EditInsert:
		return slices.Insert(rows, edit.To, edit.Row)
	case protocol.EditRemove:
		return slices.Delete(rows, edit.From, edit.From+1)
	}
	row := rows[edit.From]
	if len(edit.Cells) > 0 {
		row = slices.Clone(row)
		for _, cell := range edit.Cells {
			row[cell.Column] = cell.Cell
		}
	}
	if edit.From < edit.To {
		copy(rows[edit.From:], rows[edit.From+1:edit.To+1])
	} else {
		copy(rows[edit.To+1:], rows[edit.To:edit.From])
	}
	rows[edit.To] = row
	return rows
}
