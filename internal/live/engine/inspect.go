package engine

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// maxInspectedRanges bounds the ranges that an Inspection keeps.
const maxInspectedRanges = 100_000

// maxInspectedGroups bounds the groups of visitors in which a window is sought.
const maxInspectedGroups = 16

// Inspection is how a node serves one subscription now.
type Inspection struct {
	Position lsn.Position
	Catalog  *catalog.Catalog
	Spec     window.Spec

	// These are from computing the result with no other window to take rows from.
	Reads                         []Read
	Rows, ExaminedRows, HeldBytes int
	Took                          time.Duration
	// Bytes is all that the node held for it. HeldBytes leaves out what the policies need.
	Bytes int

	// Connections counts the user's own among those whose windows were looked at.
	Connections int
	// Live is set if they already hold the window. Otherwise the rest is what would be if they did.
	Live, Child bool
	// Parent and Children are redacted queries. A child whose parent is no query's own has none.
	Parent   string
	Children []string
}

// Read is one range of a table that a window read, and so follows in the log.
type Read struct {
	Table   catalog.TableID
	Derived *access.Derived
	Range   access.Range
	Index   store.IndexUse
}

// Serves reports whether a security context has a connection to this node.
func (e *Engine) Serves(who delivery.Context) bool {
	ep := e.current.Load()
	if ep == nil {
		return false
	}
	return len(ep.keysOf(who)) > 0
}

// keysOf lists some of a context's scopes, in the order of their groups.
func (ep *epoch) keysOf(who delivery.Context) (keys []scopeKey) {
	ep.mu.Lock()
	defer ep.mu.Unlock()
	for key := range ep.scopes {
		if key.context == who {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b scopeKey) int { return cmp.Compare(a.group, b.group) })
	return keys[:min(len(keys), maxInspectedGroups)]
}

// Inspect opens a subscription's window at the head, once alone and once among the user's own, and
// closes it again. It fails as the subscription would.
func (e *Engine) Inspect(ctx context.Context, who delivery.Identity, request delivery.Subscription) (*Inspection, error) {
	ep := e.current.Load()
	if ep == nil || !e.config.Ready() {
		return nil, refusal("this node is not up to date with the database")
	}
	in := new(Inspection)
	sub := &subscription{Subscription: request}
	if err := ep.newScope(who.Context).visit(ctx, who, sub, in.measure); err != nil {
		return nil, err
	}
	best := in
	for _, key := range ep.keysOf(who.Context) {
		placed := *in
		if err := ep.join(key, nil).visit(ctx, who, sub, placed.place); err != nil {
			return nil, err
		}
		if placed.Live {
			return &placed, nil
		}
		if best.Connections == 0 {
			best = &placed
		}
	}
	return best, nil
}

// visit has a scope's runner do work for a session that gets no steps, and then gives up its place.
func (sc *scope) visit(ctx context.Context, who delivery.Identity, sub *subscription, work func(*runner, window.Job, *subscription) error) error {
	s, done := &session{who: who, scope: sc}, make(chan error, 1)
	sub.session = s
	s.enqueue(priorityNew, func(r *runner) {
		err := work(r, unless(r.jobAt(r.scope.at, window.Start), ctx.Err), sub)
		sc.epoch.leave(sc)
		done <- err
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (in *Inspection) measure(r *runner, job window.Job, sub *subscription) (err error) {
	sc := r.scope
	if in.Spec, err = r.bindHere(sub); err != nil {
		return err
	}
	if in.Spec.Query.Alternatives != nil { // What the other plans read is no part of the window.
		w, err := sc.set.Open(r.pass, job, in.Spec)
		if err != nil {
			return err
		}
		in.Spec.Plan = w.Plan()
		sc.set.Close(w)
	}
	job.Tables = &recorder{in, r.pin.At(sc.at.Position)}
	before := r.workTime()
	w, err := sc.set.Open(r.pass, job, in.Spec)
	if err != nil {
		return err
	}
	defer sc.set.Close(w)
	in.Took, in.Position, in.Catalog = r.workTime()-before, sc.at.Position, sc.at.Catalog
	in.Rows, in.HeldBytes, in.Bytes = len(w.Result().Rows), w.HeldBytes(), sc.set.Bytes()
	return nil
}

func (in *Inspection) place(r *runner, job window.Job, sub *subscription) error {
	sc := r.scope
	if in.Connections = len(sc.sessions); in.Connections == 0 {
		return nil
	}
	spec, err := r.bindHere(sub)
	if err != nil {
		return err
	}
	w, err := sc.set.Open(r.pass, job, spec)
	if err != nil {
		return err
	}
	if in.Live, in.Child = w.Tag != nil, w.IsChild(); !in.Live {
		defer sc.set.Close(w)
	}
	if parent := w.Parent(); parent != nil && parent.Tag != nil {
		in.Parent = parent.Tag.(*view).account.sql
	}
	for _, child := range w.Children() {
		in.Children = append(in.Children, child.Tag.(*view).account.sql)
	}
	slices.Sort(in.Children)
	return nil
}

// recorder notes the reads that pass through it.
type recorder struct {
	in *Inspection
	store.Snapshot
}

func (r *recorder) Read(request *access.Request, yield func(value.Row) bool) error {
	counted := *request
	counted.Examined = func(rows int) error {
		r.in.ExaminedRows += rows
		return request.Examined(rows)
	}
	err := r.Snapshot.Read(&counted, yield)
	// A read that goes on after a row has the ranges of the one before it.
	if err == nil && request.After == nil && len(r.in.Reads) < maxInspectedRanges {
		for i, index := range r.IndexesFor(request) {
			r.in.Reads = append(r.in.Reads, Read{Table: request.Table, Derived: request.Derived, Range: request.Ranges[i], Index: index})
		}
	}
	return err
}
