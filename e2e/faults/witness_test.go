package faults

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
)

// secretMark starts each value that no client may get.
const secretMark = "<secret"

// moment is the database after one commit of a lone writer.
type moment struct {
	forbidden bool
	// docs and aside count the updates of the guarded table and the bystanders'.
	docs, aside int
	// alters is set if the commit changes the catalog.
	alters bool
	// by was read after this commit and before the next.
	by          client.Position
	sql, during string
}

type timeline []moment

// at bounds the last commit at a position.
func (l timeline) at(position client.Position) (lowest, highest int) {
	lowest = max(sort.Search(len(l), func(i int) bool { return l[i].by > position })-1, 0)
	if lowest == len(l)-1 || l[lowest].by >= position {
		return lowest, lowest
	}
	return lowest, lowest + 1
}

// An expectation says what a query gives, and which resets it may get.
type expectation struct {
	sql    string
	answer func(moment) string
	causes func() checker.Causes
}

// testimony is what one subscription was told, including each position at which its result still held.
type testimony struct {
	expectation
	subscription *client.Subscription
	claims       []claim
}

type claim struct {
	position client.Position
	// kind is empty if the result stays as it was.
	kind           client.ChangeKind
	reason, result string
}

// witness is a client that keeps a testimony of each subscription, and looks for secrets on its socket.
type witness struct {
	*client.Client
	name   string
	leaked atomic.Pointer[string]

	mutex     sync.Mutex
	open, all []*testimony
}

func (r *rig) newWitness(name, token string, urls []string) *witness {
	w := &witness{name: name}
	var err error
	w.Client, err = client.New(client.Config{URLs: urls, Token: token, Dial: w.dial, OnEvent: w.observe})
	check(r.t, err)
	r.t.Cleanup(w.Close)
	return w
}

func (w *witness) follow(e expectation, after client.Position) *testimony {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := &testimony{expectation: e, subscription: w.Subscribe(client.Query{SQL: e.sql, After: after})}
	w.open, w.all = append(w.open, t), append(w.all, t)
	return t
}

func (w *witness) drop(t *testimony) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.open = slices.DeleteFunc(w.open, func(open *testimony) bool { return open == t })
	t.subscription.Close()
}

func (w *witness) observe(e *client.Event) {
	if e.Kind != client.EventStep && e.Kind != client.EventProgress {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, t := range w.open {
		c := claim{position: e.Position}
		for _, change := range e.Changes {
			if change.Subscription != t.subscription {
				continue
			}
			c.kind, c.reason, c.result = change.Kind, change.Reason, firstCells(change.Rows)
			if change.Err != nil {
				c.reason, c.result = change.Err.Message, failure(change.Err.Code)
			}
		}
		t.claims = append(t.claims, c)
	}
}

func firstCells(rows []client.Row) string {
	cells := make([]string, len(rows))
	for i, row := range rows {
		cells[i] = row[0].Text
	}
	return strings.Join(cells, ",")
}

func failure(code string) string { return "error " + code }

func (w *witness) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &tap{Conn: conn, leaked: &w.leaked}, nil
}

type tap struct {
	net.Conn
	leaked *atomic.Pointer[string]
	// tail is the end of the last read, in which a mark may have begun.
	tail []byte
}

func (t *tap) Read(buffer []byte) (int, error) {
	n, err := t.Conn.Read(buffer)
	seen := slices.Concat(t.tail, buffer[:n])
	if at := bytes.Index(seen, []byte(secretMark)); at >= 0 {
		t.leaked.CompareAndSwap(nil, new(string(seen[at:min(at+20, len(seen))])))
	}
	t.tail = seen[max(len(seen)-len(secretMark), 0):]
	return n, err
}

// These start the descriptions of faults.
const (
	aLeak       = "a leak"
	aWrongClaim = "a wrong answer"
	aSilentGap  = "a silent gap"
	aNeedless   = "a needless reset"
)

// judge gives the first fault of each kind, and adds the changes to counts. The client must be closed.
func (w *witness) judge(l timeline, counts map[string]int) (faults []string) {
	found := map[string]bool{}
	if leaked := w.leaked.Load(); leaked != nil {
		faults = append(faults, fmt.Sprintf("%s: %s was sent %q", aLeak, w.name, *leaked))
	}
	for _, t := range w.all {
		for _, c := range t.claims {
			if c.kind == client.ChangeReset {
				counts[c.reason]++
			} else if c.kind != "" {
				counts[string(c.kind)]++
			}
		}
		t.judge(l, func(kind string, c claim, from, to int) {
			if !found[kind] {
				found[kind] = true
				faults = append(faults, fmt.Sprintf("%s: %s, with %s, had %q (%s %s) at %s. The commits since its last result:\n%s",
					kind, w.name, t.sql, c.result, c.kind, c.reason, c.position, t.excerpt(l[from:to+1])))
			}
		})
	}
	return faults
}

func (t *testimony) excerpt(l timeline) string {
	var text strings.Builder
	for _, m := range l[max(len(l)-8, 0):] {
		fmt.Fprintf(&text, "  %q by %s in %s after %s\n", t.answer(m), m.by, m.during, m.sql)
	}
	return text.String()
}

func (t *testimony) judge(l timeline, fault func(kind string, c claim, from, to int)) {
	after := t.subscription.Query().After
	known, _ := l.at(after)
	held, holds, tab := "", false, t.causes().Tab(t.sql)
	for _, c := range t.claims {
		lowest, highest := l.at(max(c.position, after))
		before, unbroken := held, holds
		switch c.kind {
		case client.ChangeStale, client.ChangeRefused:
			holds = false
			if c.kind == client.ChangeStale && !tab.Exposed() {
				fault(aNeedless, c, known, highest)
			}
		case client.ChangeEnd:
			// Its cause may have passed by the time that it comes. A guard may also be refused.
			refused := c.result == failure("0A000") && slices.ContainsFunc(l[known:highest+1], func(m moment) bool { return m.forbidden })
			holds = false
			if t.find(l, c.result, known, highest) < 0 && (!refused || t.sql == bystanderQuery) {
				fault(aWrongClaim, c, known, highest)
			}
		case client.ChangeReset:
			if !tab.Reset(c.reason, c.position) && (c.reason != "initial" || holds) {
				fault(aNeedless, c, known, highest)
			}
			held, holds, unbroken = c.result, true, false
		case client.ChangeUpdate:
			held = c.result
			if !holds {
				fault(aSilentGap, c, known, highest)
			}
		}
		if !holds {
			continue
		}
		tab.Hold(c.position)
		now := t.find(l, held, max(lowest, known), highest)
		c.result = held
		if now < 0 {
			fault(aWrongClaim, c, known, highest)
			now = highest
		} else if unbroken && slices.ContainsFunc(l[known:now], func(m moment) bool { return t.answer(m) != before }) {
			fault(aSilentGap, c, known, now)
		}
		known = now
	}
}

// find gives the first commit in a range after which the query has a result, or -1.
func (t *testimony) find(l timeline, result string, lowest, highest int) int {
	for i := lowest; i <= highest; i++ {
		if t.answer(l[i]) == result {
			return i
		}
	}
	return -1
}
