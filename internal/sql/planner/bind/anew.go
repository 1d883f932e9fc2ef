package bind

import (
	"cmp"
	"iter"
	"maps"
	"math/big"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A list, a limit or a window turns the order of hidden rows into values. A definition could work out a row's place from those,
// look a hidden value up by it, and give the rows in that same order, which would then rank the value. So no order is taken
// under a hash that has gone into what it orders: its rows are hashed anew. That depends only on what comes before, so the
// copies of a WITH query still agree. See journal/hidden-orders.md.

// taker is what takes an order: a limit, a window, a group with lists, or the enclosure's result.
type taker struct {
	rel    logical.Rel
	input  *logical.Rel
	orders []*[]logical.Sort
	// boundInput and boundOrders are those before any change.
	boundInput  logical.Rel
	boundOrders [][]logical.Sort
	// keys has the columns in which its ties are equal.
	keys logical.Set
	// after has the takers that its rows and values depend on.
	after takers
	// hashes names those that it orders by, and gaveUp those that it would have.
	hashes, gaveUp hashNames
	// leads is set if a later taker has a hash of the same kind.
	leads bool
}

// takers has a bit for each, by its number.
type takers = *big.Int

func joinTakers(a, b takers) takers {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return new(big.Int).Or(a, b)
}

type hashNames map[string]bool

// rehasher does that for one enclosure, once its veils are settled. It changes the takers in place.
type rehasher struct {
	budget    *logical.Budget
	enclosure *enclosure
	// windowsLookUp is set if a window's value meets a hidden one. Until then, a window's own rows may keep its order.
	windowsLookUp bool

	all []*taker
	// behind has what each Var, relation and subquery depends on.
	behind map[any]takers
	// exposes has that for a relation's Vars, as it leaves them. Copies of a subquery have the same Vars, and must not seem to depend on each other.
	exposes map[logical.Rel][]takers
	// first has the taker that first ordered each scan's rows.
	first map[*logical.Scan]*taker
	// holds has the hashes that a union's columns carry.
	holds map[*logical.Var]hashNames
	// own has the enclosure's hashes. Another use of its function, in an argument, has others of the same names.
	own map[*builtin.Func]bool
	// kinds gives, for each of those, the one that it was first made from. replaced has those that a taker gave up.
	kinds    map[string]string
	replaced hashNames
}

// hashAnew takes the enclosure's result, and all of its columns.
func (b *Binder) hashAnew(e *enclosure, q *logical.Query, columns []expr, windowsLookUp bool) {
	h := &rehasher{
		budget: b.budget, enclosure: e, windowsLookUp: windowsLookUp, behind: map[any]takers{}, first: map[*logical.Scan]*taker{},
		holds: map[*logical.Var]hashNames{}, own: map[*builtin.Func]bool{}, kinds: map[string]string{}, replaced: hashNames{},
		exposes: map[logical.Rel][]takers{},
	}
	for _, veil := range e.allVeils() {
		for _, hash := range veil.Hashes() {
			h.own[hash], h.kinds[hash.Name] = true, hash.Name
		}
	}
	after := h.rel(q.Rel)
	after = joinTakers(after, h.exprs(slices.Concat(columns, logical.Keys(q.Order))...))
	h.take(&taker{input: &q.Rel, orders: []*[]logical.Sort{&q.Order}, after: after})
	if len(h.replaced) > 0 {
		h.pairLists()
	}
}

func (h *rehasher) exprs(exprs ...expr) (after takers) {
	for _, e := range exprs {
		switch e := e.(type) {
		case nil:
		case *logical.Var:
			after = joinTakers(after, h.behind[e])
		case *logical.Let:
			h.behind[e.Var] = h.exprs(e.Value)
			after = joinTakers(after, joinTakers(h.behind[e.Var], h.exprs(e.Body)))
		case *logical.Subquery:
			if _, known := h.behind[e]; !known {
				rows := h.rel(e.Rel)
				h.behind[e] = joinTakers(rows, h.exprs(e.Result))
			}
			after = joinTakers(after, h.behind[e])
		default:
			if operands := h.exprs(logical.Operands(e)...); !logical.IsForce(e) && !logical.IsLate(e) {
				after = joinTakers(after, operands)
			}
		}
	}
	return after
}

// rel gives the takers that a relation's rows and values depend on.
func (h *rehasher) rel(r logical.Rel) (after takers) {
	vars := r.Exposed()
	h.budget.Spend(len(vars) / 16)
	if known, ok := h.behind[r]; ok {
		for i, v := range vars {
			h.behind[v] = h.exposes[r][i]
		}
		return known
	}
	h.budget.Spend(1)
	h.forget(vars)
	if recursion, ok := r.(*logical.Recursive); ok {
		h.forget(recursion.Previous)
	}
	var exprs []expr
	logical.Rebuild(r, func(input logical.Rel) logical.Rel {
		after = joinTakers(after, h.rel(input))
		if recursion, ok := r.(*logical.Recursive); ok {
			h.depend(recursion.Previous, joinTakers(after, h.exprs(recursion.Seed.Exprs...)))
		}
		return input
	}, func(e expr) expr { exprs = append(exprs, e); return e })
	after = joinTakers(after, h.exprs(exprs...))
	if union, ok := r.(*logical.Union); ok {
		h.noteHeld(union)
	}
	if t := takerOf(r); t != nil {
		t.after = after
		h.take(t)
		after = joinTakers(after, new(big.Int).SetBit(new(big.Int), len(h.all)-1, 1))
	}
	switch r := r.(type) {
	case *logical.Select:
	case *logical.Compute:
		for _, d := range r.Defs {
			h.behind[d.Var] = joinTakers(h.behind[d.Var], h.exprs(d.Expr))
		}
	default:
		if after != nil {
			h.depend(vars, after)
		}
	}
	h.behind[r], h.exposes[r] = after, logical.Each(vars, func(v *logical.Var) takers { return h.behind[v] })
	return after
}

func (h *rehasher) forget(vars []*logical.Var) {
	for _, v := range vars {
		delete(h.behind, v)
	}
}

func (h *rehasher) depend(vars []*logical.Var, after takers) {
	h.budget.Spend(len(vars) / 16)
	for _, v := range vars {
		h.behind[v] = joinTakers(h.behind[v], after)
	}
}

func (h *rehasher) noteHeld(r *logical.Union) {
	for _, branch := range r.Branches {
		for i, e := range branch.Exprs {
			if names := h.hashesIn(e); len(names) > 0 {
				maps.Copy(names, h.holds[r.Vars[i]])
				h.holds[r.Vars[i]] = names
			}
		}
	}
}

// takerOf gives nil for a relation whose values do not depend on the order of its input.
func takerOf(r logical.Rel) *taker {
	switch r := r.(type) {
	case *logical.Limit:
		if r.Count != nil || r.Offset != nil {
			return &taker{rel: r, input: &r.Input, orders: []*[]logical.Sort{&r.Order}, keys: spelledOut(r.Order)}
		}
	case *logical.Window:
		if len(r.Numbers)+len(r.Sequenced) > 0 {
			return &taker{rel: r, input: &r.Input, orders: []*[]logical.Sort{&r.Order}, keys: spelledOut(r.Order, r.By...)}
		}
	case *logical.Group:
		t := &taker{rel: r, input: &r.Input, keys: spelledOut(nil, logical.Each(r.Keys, func(d logical.Def) expr { return d.Expr })...)}
		for i, a := range r.Aggregates {
			if a.Sequenced && !a.Distinct {
				t.orders = append(t.orders, &r.Aggregates[i].Order)
			}
		}
		if t.orders != nil {
			return t
		}
	}
	return nil
}

// spelledOut gives the columns among some keys, and among those of an order that come before any hash.
func spelledOut(order []logical.Sort, keys ...expr) logical.Set {
	if i := slices.IndexFunc(order, func(key logical.Sort) bool { return plan.IsTieHash(key.Expr) }); i >= 0 {
		order = order[:i]
	}
	columns := logical.Set{}
	for _, e := range slices.Concat(keys, logical.Keys(order)) {
		if v, ok := e.(*logical.Var); ok {
			columns[v] = true
		}
	}
	return columns
}

// take has a taker give up the hashes of those before it, and adds it to all.
func (h *rehasher) take(t *taker) {
	t.boundInput, t.boundOrders = *t.input, logical.Each(t.orders, func(order *[]logical.Sort) []logical.Sort { return *order })
	h.avoid(t, nil)
	for earlier := range h.each(t.after) {
		for name := range earlier.hashes {
			for own := range t.hashes {
				earlier.leads = earlier.leads || h.kinds[own] == h.kinds[name]
			}
		}
	}
	h.all = append(h.all, t)
}

func (h *rehasher) each(some takers) iter.Seq[*taker] {
	return func(yield func(*taker) bool) {
		h.budget.Spend(len(h.all) / 16)
		for i, t := range h.all {
			if some != nil && some.Bit(i) == 1 && !yield(t) {
				return
			}
		}
	}
}

// avoid hashes anew what a taker orders by a spent hash, or by one of some more.
func (h *rehasher) avoid(t *taker, more hashNames) {
	t.hashes, t.gaveUp = hashNames{}, hashNames{}
	*t.input = h.rowsAnew(t, *t.input, more)
	for _, order := range t.orders {
		var keys []logical.Sort
		for _, key := range *order {
			names := h.hashesIn(key.Expr)
			if len(names) == 0 {
				keys = append(keys, key)
				continue
			}
			spent := h.spent(t, *t.input, more)
			maps.Copy(spent, t.gaveUp)
			if veil := h.instead(t, names, spent); veil != nil {
				keys = append(keys, logical.Sort{Expr: veil.Before([]expr{key.Expr})[0], Descending: key.Descending, NullsFirst: key.NullsFirst})
			}
			keys = append(keys, key)
		}
		if len(keys) > len(*order) {
			*order = keys
		}
	}
}

// rowsAnew gives the rows of a taker's input, with other ties where those are spent.
func (h *rehasher) rowsAnew(t *taker, r logical.Rel, more hashNames) logical.Rel {
	if union, ok := r.(*logical.Union); ok && !union.Places.Hides() || isJoinOrCompute(r) {
		changed := false
		rebuilt := logical.Rebuild(r, func(input logical.Rel) logical.Rel {
			anew := h.rowsAnew(t, input, more)
			changed = changed || anew != input
			return anew
		}, func(e expr) expr { return e })
		if changed {
			return rebuilt
		}
		return r
	}
	scan, isScan := r.(*logical.Scan)
	if isScan && h.first[scan] == nil {
		h.first[scan] = t
	}
	names := hashNames{}
	if h.tiesOf(r, t.keys, names); len(names) == 0 {
		return r
	}
	veil := h.instead(t, names, h.spent(t, r, more))
	switch {
	case veil == nil:
		return r
	case isScan && h.first[scan] == t: // A page can still follow an index of the hash.
		hidden := &logical.Hidden{Veil: veil, Key: scan.Vars[0].Hidden.Key}
		for _, v := range scan.Vars {
			v.Hidden = hidden
		}
		return r
	}
	vars := r.Exposed()
	return &logical.Union{Vars: vars, Branches: []logical.Branch{{Rel: r, Exprs: logical.Exprs(vars)}}, Places: veil}
}

func isJoinOrCompute(r logical.Rel) bool {
	switch r.(type) {
	case *logical.Select, *logical.Compute:
		return true
	}
	return false
}

// spent gives the hashes that some of a taker's rows may not tie by. The limits that have chosen those very rows do not count,
// since that tells nothing of their order among themselves.
func (h *rehasher) spent(t *taker, r logical.Rel, more hashNames) hashNames {
	own, spent := map[logical.Rel]bool{}, hashNames{}
	h.choosers(r, own)
	for earlier := range h.each(t.after) {
		if !own[earlier.rel] {
			maps.Copy(spent, earlier.hashes)
		}
	}
	maps.Copy(spent, more)
	return spent
}

func (h *rehasher) choosers(r logical.Rel, found map[logical.Rel]bool) {
	switch r := r.(type) {
	case *logical.Group, *logical.Recursive:
		return
	case *logical.Limit:
		found[r] = true
	case *logical.Window:
		found[r] = !h.windowsLookUp || len(r.Sequenced) == 0
	}
	logical.Rebuild(r, func(input logical.Rel) logical.Rel { h.choosers(input, found); return input }, func(e expr) expr { return e })
}

// instead gives a veil in place of some hashes, or nil if none of them is spent. It notes what the taker then orders by.
func (h *rehasher) instead(t *taker, names, spent hashNames) (veil *logical.Veil) {
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if !spent[name] {
			continue
		}
		for kind := h.kinds[name]; spent[name]; {
			h.replaced[name], t.gaveUp[name] = true, true
			veil = h.enclosure.veilAfter(name)
			hash := veil.Hashes()[0]
			name, h.own[hash], h.kinds[hash.Name] = hash.Name, true, kind
		}
		t.hashes[name] = true
		return veil
	}
	maps.Copy(t.hashes, names)
	return nil
}

// tiesOf adds the hashes by which a relation's rows tie, unless some keys leave them nothing to decide.
func (h *rehasher) tiesOf(r logical.Rel, keys logical.Set, names hashNames) {
	var ties []expr
	switch r := r.(type) {
	case *logical.Scan:
		ties = r.Ties()
	case *logical.Group:
		ties = r.Ties()
	case *logical.Recursive:
		ties = r.Ties()
	case *logical.Expand:
		ties = r.Ties()
	case *logical.Values:
		ties = r.Places.Before([]expr{logical.Null})
	default:
		if union, ok := r.(*logical.Union); ok && union.Places.Hides() {
			ties = union.Places.Before([]expr{logical.Null})
			break
		}
		logical.Rebuild(r, func(input logical.Rel) logical.Rel { h.tiesOf(input, keys, names); return input }, func(e expr) expr { return e })
	}
	for _, e := range ties {
		if !all(logical.Hashed(e), func(part expr) bool { v, _ := part.(*logical.Var); return keys[v] }) {
			maps.Copy(names, h.hashesIn(e))
		}
	}
}

// hashesIn names the enclosure's hashes that a key is.
func (h *rehasher) hashesIn(key expr) hashNames {
	switch key := key.(type) {
	case *logical.Var:
		return maps.Clone(h.holds[key])
	case *plan.Call:
		if h.own[key.Func] {
			return hashNames{key.Func.Name: true}
		}
		return h.hashesIn(logical.Unsealed(key))
	}
	return nil
}

// pairLists has the lists that lead to no other order give up the same hashes, so that they still pair with each other.
func (h *rehasher) pairLists() {
	leading := map[any]bool{}
	for _, t := range h.all {
		if group, ok := t.rel.(*logical.Group); ok && t.leads {
			for _, a := range group.Aggregates {
				leading[h.enclosure.written[a.Var]] = leading[h.enclosure.written[a.Var]] || a.Sequenced
			}
		}
	}
	lists := slices.DeleteFunc(slices.Clone(h.all), func(t *taker) bool {
		group, ok := t.rel.(*logical.Group)
		return !ok || slices.ContainsFunc(group.Aggregates, func(a logical.Aggregate) bool { return a.Sequenced && leading[h.enclosure.written[a.Var]] })
	})
	replaced := maps.Clone(h.replaced)
	for _, t := range lists {
		for name := range h.spent(t, t.boundInput, nil) {
			if h.kinds[name] != name { // None takes a stand-in that one of them cannot.
				replaced[name] = true
			}
		}
	}
	for _, t := range lists {
		*t.input = t.boundInput
		for i, order := range t.orders {
			*order = t.boundOrders[i]
		}
		h.avoid(t, replaced)
	}
}
