package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxAdmissionWait is how long a subscription waits for the node before it is refused.
	maxAdmissionWait = 5 * time.Second
	// admissionPoll is how often it is tried meanwhile. The node needs its cores to catch up.
	admissionPoll = 50 * time.Millisecond
	// retryWhenFull is when to try again a query that the node had no memory or time for. Each try may be costly.
	retryWhenFull = 2 * time.Second
)

// subscription is one connection's hold on a window.
type subscription struct {
	session *session
	delivery.Subscription
	// query and view are nil while it holds no window. Between steps, that means that it is parked.
	query *plan.Query
	view  *view
	// shown is the plan of the rows that the client holds, also while it is parked. It is nil if
	// another node sent those, by a plan that may read other claims than this node's.
	shown *plan.Query
	// planned is from the last catalog that bore on it.
	planned *planned
	// unknown says why it is parked, and marked that its client knows.
	unknown *unknown
	marked  bool
	// deferred is set while a resume's replay leaves it parked, because its client says that it is stale.
	deferred bool
	// sent is what a merging session's client holds, and behind says that the window has moved on.
	sent   *snapshot
	behind bool
	// only has the edits since sent, while it is behind by a single commit.
	only delivery.Update
}

// view is a window and those who hold it.
type view struct {
	window        *window.Window
	subscriptions []*subscription
	// room is for the first subscription, so that a delivery misses the cache once less.
	room    [1]*subscription
	account *account
	// openedBytes is what the window added to its account.
	openedBytes int
	scope       *scope
	latest      *snapshot
}

// waiter is a subscription that has not started, because of its position, the node, its socket or the catalog.
type waiter struct {
	delivery.Subscription
	asked time.Time
	// deadline is set once it has waited for the node, and not just for its position.
	deadline time.Duration
	// unknown has its planning's reads while it would be parked. Only a migration can end that.
	unknown *catalog.Reads
}

// bind plans a subscription under a catalog, with its session's claims.
func (r *runner) bind(sub *subscription, cat *catalog.Catalog) (_ window.Spec, err error) {
	defer catchPanic(&err)
	who := sub.session.who
	if sub.planned = r.scope.epoch.plans.get(cat, who.Role, sub.SQL); sub.planned.err != nil {
		return window.Spec{}, sub.planned.err
	}
	spec, err := r.specOf(sub.planned.query, sub.Params, who)
	if err == nil && cat.AnyCopying(spec.Query.Tables) {
		err = errCopying
	}
	return spec, err
}

// specOf binds a plan's arguments.
func (r *runner) specOf(query *plan.Query, params []*string, who delivery.Identity) (_ window.Spec, err error) {
	defer catchPanic(&err) // Binding parses the client's parameters and evaluates its constants.
	spec, claims := window.Spec{Query: query}, who.Claims
	if query.ReadsTokenTimes {
		spec.Variant, claims = who.AllClaims, who.AllClaims
	}
	spec.Args, err = query.Bind(params, who.Role, claims, r.pass.Pause)
	return spec, err
}

// bindHere is bind at the scope's position. It also fails if the query reads what the node cannot handle.
// That holds until the next commit that reshapes one of its tables.
func (r *runner) bindHere(sub *subscription) (window.Spec, error) {
	at := r.scope.at
	spec, err := r.bind(sub, at.Catalog)
	if err != nil {
		return spec, err
	}
	tables := r.pin.At(at.Position)
	for _, scan := range spec.Query.Scans {
		if err := tables.Fault(scan.Table.ID, scan.Reads); err != nil {
			return spec, err
		}
	}
	return spec, nil
}

// acquire gives a subscription its window at the scope's position.
func (r *runner) acquire(sub *subscription) error {
	sc := r.scope
	if err := sub.session.ctx.Err(); err != nil {
		return err
	}
	spec, err := r.bindHere(sub)
	if err != nil {
		return err
	}
	r.readAt(sc.at)
	before := r.spent()
	r.pass.Abandoned = sub.session.ctx.Err
	w, err := sc.set.Open(r.pass, spec)
	if r.pass.Abandoned = nil; err != nil {
		return err
	}
	if w.Tag == nil {
		cost := r.spent().minus(before)
		v := &view{window: w, scope: sc, account: sc.epoch.costs.open(sub.SQL, cost), openedBytes: cost.bytes}
		w.Tag, v.subscriptions = v, v.room[:0]
	}
	sub.query, sub.shown, sub.view = spec.Query, spec.Query, w.Tag.(*view)
	sub.view.subscriptions = append(sub.view.subscriptions, sub)
	sub.session.subscriptions[sub.ID] = sub
	sc.epoch.metrics.subscriptions.Inc()
	sub.view.account.subscriptions.Add(1)
	return nil
}

// release lets go of a subscription's window. The subscription stays listed in its session.
func (sc *scope) release(sub *subscription) {
	v := sub.view
	if v == nil {
		return
	}
	sub.query, sub.view = nil, nil
	sc.epoch.metrics.subscriptions.Dec()
	v.account.subscriptions.Add(-1)
	v.subscriptions = slices.DeleteFunc(v.subscriptions, func(other *subscription) bool { return other == sub })
	if len(v.subscriptions) == 0 {
		v.account.bytes.Add(-int64(v.openedBytes))
		sc.set.Close(v.window)
	}
}

// end adds a subscription's failure to its session's step.
func (sc *scope) end(sub *subscription, err error) {
	s := sub.session
	sc.unsubscribe(s, sub.ID)
	end := delivery.End{ID: sub.ID, Err: sqlerr.From(err)}
	if window.IsRefusal(err) {
		sc.epoch.metrics.refusals.Inc()
		end.RetryAfter = retryWhenFull
	}
	s.step.Ends = append(s.step.Ends, end)
}

func (sc *scope) unsubscribe(s *session, id uint32) {
	if sub := s.subscriptions[id]; sub != nil {
		sc.release(sub)
		delete(s.subscriptions, id)
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(w waiter) bool { return w.ID == id })
}

// reset adds a subscription's whole result to its session's step.
func (sub *subscription) reset(reason delivery.Reason) {
	s := sub.session
	s.step.Resets = append(s.step.Resets, delivery.Reset{ID: sub.ID, Reason: reason, Result: sub.result()})
	if sub.unknown, sub.marked = nil, false; s.merge {
		sub.sent, sub.behind = sub.view.snapshot(), false
	}
}

// start gives subscriptions without a window their whole results, in one step.
func (r *runner) start(s *session, subscriptions []*subscription, reason delivery.Reason) {
	r.open(subscriptions, reason)
	r.send(s)
}

// open adds the whole results of subscriptions without a window to their session's step.
func (r *runner) open(subscriptions []*subscription, reason delivery.Reason) {
	for _, sub := range subscriptions {
		switch err := r.acquire(sub); {
		case asUnknown(err) != nil:
			r.scope.postpone(sub, reason, asUnknown(err))
		case err != nil:
			r.scope.end(sub, err)
		default:
			sub.reset(reason)
		}
		r.pause()
	}
}

// subscribe starts a subscription, or has it wait. That is decided before any costly work.
func (r *runner) subscribe(s *session, w waiter) {
	sc := r.scope
	behind := !sc.holds(w.asked) || sc.shard.lag() > maxShardLag
	switch now := clock(); {
	case w.After > sc.at.Position:
		w.deadline = 0
		s.waiting = append(s.waiting, w)
	case behind && w.deadline != 0 && now > w.deadline:
		sc.epoch.metrics.refusals.Inc()
		err := &sqlerr.Error{Code: sqlerr.InsufficientResources, Message: behindMessage}
		s.step.Ends = append(s.step.Ends, delivery.End{ID: w.ID, Err: err, RetryAfter: retryAfter})
		r.send(s)
	case behind || s.sink.Backlog() > maxBacklogBytes:
		if behind && w.deadline == 0 {
			w.deadline = now + maxAdmissionWait
			// A shard looks at alarms only when the log moves, and it may have stopped.
			time.AfterFunc(maxAdmissionWait+admissionPoll, func() { sc.wake(priorityLive, nil) })
		}
		s.waiting = append(s.waiting, w)
	default:
		r.start(s, []*subscription{{session: s, Subscription: w.Subscription}}, delivery.ReasonInitial)
	}
}

func (r *runner) attendAll() {
	for _, s := range r.scope.sessions {
		r.attend(s)
	}
}

// attend does what the session was waiting to do at the scope's position.
func (r *runner) attend(s *session) {
	waiting := s.waiting
	s.waiting = nil
	for _, w := range waiting {
		w.unknown = nil
		r.subscribe(s, w)
	}
	s.reach(r.scope.at.Position)
}

func (s *session) inOrder() []*subscription {
	return slices.SortedFunc(maps.Values(s.subscriptions), func(a, b *subscription) int { return cmp.Compare(a.ID, b.ID) })
}
