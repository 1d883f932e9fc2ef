package client

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

const (
	// idleCursorEvery keeps the saved cursor of a quiet query within the nodes' history.
	idleCursorEvery = 10 * time.Second
	cursorFormat    = 1
)

// ErrCursor is the error of Client.Changes for a cursor that is damaged, or of another query.
var ErrCursor = errors.New("the cursor is not one of this query: start without it")

// RowChanges is what one transaction did to a query's result. While none does, one with no changes
// comes every 10 seconds, for its cursor.
type RowChanges struct {
	// Reset, if set, is a reason as in Change. Earlier rows no longer count, and Added has the whole result.
	Reset          string
	Added, Removed []Row
	Changed        []ChangedRow
	// Columns and Rows are the whole result at Position.
	Position Position
	Columns  []Column
	Rows     []Row

	saved savedResult
}

// ChangedRow is a row that stays in a result with other values.
type ChangedRow struct{ Before, After Row }

// savedResult is all that a resume needs. Edits name rows by their place, so that includes the rows.
type savedResult struct {
	Format       int
	SQL          string
	Params       []Cell
	History      uint64
	Position     Position
	CommitMicros int64
	Cursor       []byte
	Columns      []Column
	Rows         []Row
}

// Cursor lets a later call of Client.Changes go on after these changes. It holds the whole result.
func (r *RowChanges) Cursor() string {
	text, _ := json.Marshal(r.saved) // None of its types can fail.
	return string(text)
}

// Changes gives each transaction's changes to a query's result, until an error ends it. It goes on from a
// cursor, or begins with a reset if that is empty or older than the nodes' history.
//
// Key names the columns that identify a row. By default that is id, if there is one. With none, a row that
// changes is removed and added.
//
// It has a connection of its own, so a slow reader holds up no subscription.
func (c *Client) Changes(ctx context.Context, query Query, from string, key ...string) iter.Seq2[*RowChanges, error] {
	return func(yield func(*RowChanges, error) bool) {
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		f := &feed{key: key, out: make(chan *RowChanges), done: ctx.Done(), stop: stop, sent: time.Now()}
		own, err := c.startFeed(f, query, from)
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() {
			stop(nil)
			own.Close()
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.feeds, own)
		}()
		for {
			select {
			case changes := <-f.out:
				if !yield(changes, nil) {
					return
				}
			case <-c.done:
				yield(nil, c.err)
				return
			case <-ctx.Done():
				yield(nil, context.Cause(ctx))
				return
			}
		}
	}
}

func (c *Client) startFeed(f *feed, query Query, from string) (*Client, error) {
	var saved savedResult
	if from != "" {
		err := json.Unmarshal([]byte(from), &saved)
		if err != nil || saved.Format != cursorFormat || saved.SQL != query.SQL || !slices.Equal(saved.Params, query.Params) {
			return nil, ErrCursor
		}
		if err := f.restart(saved.Columns, saved.Rows); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	config := c.config
	config.Token, config.Merge, config.OnEvent, config.OnFresh = c.tokens.current, false, f.handle, nil
	return start(config, func(own *Client) {
		own.history, own.position, own.commitMicros = History(saved.History), saved.Position, saved.CommitMicros
		own.offline = c.offline
		s := own.Subscribe(query)
		s.history, s.cursor, s.columns, s.rows = own.history, string(saved.Cursor), saved.Columns, saved.Rows
		f.subscription = s
		c.feeds[own] = true
	})
}

// feed turns the events of a client with one subscription into RowChanges. The client waits for the reader.
type feed struct {
	subscription *Subscription
	rows         []Row // those before the next edit
	key          []string
	places       []int // those of the key among the columns
	sent         time.Time
	out          chan *RowChanges
	done         <-chan struct{}
	stop         context.CancelCauseFunc
}

func (f *feed) handle(event *Event) {
	if event.Kind == EventFailed {
		f.stop(event.Err)
	} else if event.Kind == EventProgress && time.Since(f.sent) >= idleCursorEvery {
		f.send(&RowChanges{})
	}
	for _, change := range event.Changes {
		switch change.Kind {
		case ChangeEnd:
			f.stop(change.Err)
		case ChangeReset:
			if err := f.restart(change.Columns, change.Rows); err != nil {
				f.subscription.Close()
				f.stop(err)
				return
			}
			f.send(&RowChanges{Reset: change.Reason, Added: slices.Clone(f.rows)})
		case ChangeUpdate:
			f.send(f.apply(change.Edits))
		case ChangeRefused, ChangeStale: // A reset or an end follows.
		}
	}
}

func (f *feed) apply(edits []protocol.Edit) *RowChanges {
	var gone, come []Row
	for _, edit := range edits {
		if edit.Kind != protocol.EditInsert {
			gone = append(gone, f.rows[edit.From])
		}
		f.rows = applyEdit(f.rows, &edit)
		if edit.Kind != protocol.EditRemove {
			come = append(come, f.rows[edit.To])
		}
	}
	return pairRows(gone, come, f.places)
}

// restart takes a whole result. It fails if that lacks the key.
func (f *feed) restart(columns []Column, rows []Row) (err error) {
	f.rows = slices.Clone(rows)
	f.places, err = keyPlaces(columns, f.key)
	return err
}

func (f *feed) send(changes *RowChanges) {
	s, c := f.subscription, f.subscription.client
	c.mu.Lock()
	current := s.held() && s.staleAt == 0
	saved := savedResult{cursorFormat, s.query.SQL, s.query.Params, uint64(c.history), c.position, c.commitMicros, []byte(s.cursor), s.columns, slices.Clone(f.rows)}
	c.mu.Unlock()
	if !current {
		return
	}
	changes.saved, changes.Position, changes.Columns, changes.Rows = saved, saved.Position, saved.Columns, slices.Clone(f.rows)
	select {
	case f.out <- changes:
	case <-f.done:
	}
	f.sent = time.Now() // The wait for a slow loop is no idle time.
}
