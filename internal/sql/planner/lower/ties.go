package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Ties are broken by the rows' identity. Where that is a key which the user may not read, their order
// would rank it. So all that the user can learn of a row goes before such a key, and it orders only rows that look alike.

func isSecret(e expr) bool {
	v, ok := e.(*logical.Var)
	return ok && v.Secret
}

// identityOf gives the columns that tell a scan's rows apart. Without a key the whole row does, and
// one secret column then stands for that.
func identityOf(r *logical.Scan) []expr {
	if i := slices.IndexFunc(r.Vars, func(v *logical.Var) bool { return v.Secret }); i >= 0 && len(r.Table.Key) == 0 {
		return []expr{r.Vars[i]}
	}
	return logical.Each(r.Table.Key, func(column int) expr { return r.Vars[column] })
}

// identityOfGroups gives the keys that tell groups apart. A secret column is not needed for that beside its table's key.
func identityOfGroups(r *logical.Group) []expr {
	keys := keyVars(r.Keys)
	for _, item := range logical.Join(r.Input).Items {
		if limit, ok := item.Rel.(*logical.Limit); ok && len(logical.Join(limit.Input).Items) == 1 { // As limitGroups leaves it.
			item = logical.Join(limit.Input).Items[0]
		}
		if scan, ok := item.Rel.(*logical.Scan); ok && coversKey(scan.Table, func(i int) bool { return slices.Contains(keys, expr(scan.Vars[i])) }) {
			keys = slices.DeleteFunc(keys, func(key expr) bool {
				i := slices.Index(scan.Vars, key.(*logical.Var))
				return i >= 0 && isSecret(key) && !slices.Contains(scan.Table.Key, i)
			})
		}
	}
	return keys
}

// visible lists what the user may learn from the needed columns of r. The rows that a function gives for a row keep their order.
// They stay together if the user may read its arguments. Otherwise those of rows that look alike take turns.
func (l *Lowerer) visible(r logical.Rel, need logical.Set) (shown []expr) {
	columns := r.Exposed()
	numbers, sources := logical.Numbering(r)
	if len(numbers) > 0 && logical.HidesKey(r) {
		columns = logical.InTurnOfRows(r)
	} else {
		numbers, sources = nil, nil
	}
	own := logical.Set{}
	addDisclosed := func() {
		for _, d := range l.disclosed {
			if d.reads.Within(own) && !slices.Contains(shown, d.expr) {
				shown = append(shown, d.expr)
			}
		}
	}
	for _, v := range columns {
		if numbers[v] {
			addDisclosed()
		}
		if own[v] = need[v]; (need[v] || numbers[v] || sources[v]) && !v.Secret {
			shown = append(shown, v)
		}
	}
	addDisclosed()
	return shown
}

// beforeKey is visible for rows inside a query. Of the needed secrets that a view or a function may show in
// some way that is not known, it adds a hash.
func (l *Lowerer) beforeKey(r logical.Rel, need logical.Set) []expr {
	shown := l.visible(r, need)
	exact, _ := partition(shown, func(e expr) bool { return logical.Unscrambled(e) == nil })
	known := l.summarize(exact...).Reads
	if unknown, _ := partition(r.Exposed(), func(v *logical.Var) bool { return need[v] && v.Secret && v.Withheld && !known[v] }); len(unknown) > 0 {
		shown = append(shown, logical.Scrambled(logical.Exprs(unknown)...))
	}
	return shown
}

// shownBy is beforeKey for a limit. Several subqueries may each take one column of its rows, and must all get the same rows.
func (l *Lowerer) shownBy(r *logical.Limit, need logical.Set) []expr {
	if !logical.HidesKey(r) && !logical.RanksSecret(r.Order) {
		return nil
	}
	return l.forAllReaders(r.Input, r.Listed, need)
}

// forAllReaders is beforeKey with the columns that other readers take, unless computing one can fail.
func (l *Lowerer) forAllReaders(r logical.Rel, taken, need logical.Set) []expr {
	all, fragile := logical.Set{}, l.fragile(r)
	maps.Copy(all, taken)
	maps.DeleteFunc(all, func(v *logical.Var, _ bool) bool { return fragile[v] })
	maps.Copy(all, need)
	return l.beforeKey(r, all)
}

// windowTies is groupTies for a window.
func (l *Lowerer) windowTies(r *logical.Window, need logical.Set) (first, shown, last []expr) {
	keyless := logical.LacksKey(r.Input)
	if keyless || logical.HidesKey(r.Input) || logical.RanksSecret(r.Order) {
		shown = l.forAllReaders(r.Input, r.Ties.Taken, need)
	}
	if keyless {
		last = shown
	}
	return r.Ties.Keys(), shown, last
}

// groupTies gives what breaks ties for all the aggregates of a group, so that their lists pair up:
// ahead of the rows' identity, ahead of a secret in it, and after it if a table has no key.
func (l *Lowerer) groupTies(r *logical.Group, needed []logical.Aggregate) (first, shown, last []expr) {
	unpaired := len(r.Lists()) > 1 && logical.LacksKey(r.Input)
	if unpaired || logical.HidesKey(r.Input) || slices.ContainsFunc(needed, func(a logical.Aggregate) bool { return logical.RanksSecret(a.Order) }) {
		own := &logical.Group{Aggregates: needed}
		shown = l.forAllReaders(r.Input, l.summarize(r.Listed()...).Reads, l.summarize(own.Listed()...).Reads)
	}
	if unpaired {
		last = shown
	}
	return r.Ties.Keys(), shown, last
}

// refuseHiddenOrder is for an aggregate that mixes a secret with other columns, and is then taken apart in an unknown way.
// The secret may not be among what comes out, and its hash would still order the rest.
func (l *Lowerer) refuseHiddenOrder(r *logical.Group, a logical.Aggregate, ties []expr) {
	if a.Var.CutBy == "" || len(a.Order) > 0 || !slices.ContainsFunc(ties, isSecret) || !logical.HasUngranted(r.Input) {
		return
	}
	if reads := l.summarize(a.Args...).Reads; len(reads) > 1 && reads.HasSecret() {
		logical.Fail(sqlerr.Unsupported("%s without an ORDER BY, over columns that the user may not read, whose result %s takes apart,", a.Func.Name, a.Var.CutBy))
	}
}

// unranked has an order keep rows together by what is shown of the row that they come from, and then by a hash in place of its secret key.
func (l *Lowerer) unranked(order []logical.Sort, shared *logical.Ties, shown []expr) (all []logical.Sort) {
	if shared.Veils() {
		shown = shared.By
	}
	for _, key := range order {
		if key.Among == nil {
			all = append(all, key)
			continue
		}
		keys, row := []expr{key.Expr}, *key.Among
		if shared.Veils() || l.summarize(key.Expr).Reads.HasSecret() {
			keys, _ = partition(shown, func(e expr) bool { return l.summarize(e).Reads.Within(row) && !slices.Contains(logical.Keys(all), e) })
			keys = append(keys, logical.Scrambled(key.Expr))
		}
		for _, e := range keys {
			v, isVar := e.(*logical.Var)
			down := key.Descending && (!isVar || !v.Ordinal)
			all = append(all, logical.Sort{Expr: e, Descending: down, NullsFirst: down, Veil: e != key.Expr})
		}
	}
	return all
}

// disclose notes the columns of views and functions that are computed from secrets. To order by one must not raise its errors.
func (l *Lowerer) disclose(columns []expr) {
	for _, e := range columns {
		l.disclosed = append(l.disclosed, condition{nullIfFailing(e), l.summarize(e).Reads})
	}
}

func nullIfFailing(e expr) expr {
	if values := logical.Unscrambled(e); values != nil {
		return logical.Scrambled(logical.Each(values, nullIfFailing)...)
	}
	if logical.MayFail(e) {
		return logical.If(succeeds(e), e, logical.Null)
	}
	return e
}

// veiled puts what is shown before the first secret of an identity.
func veiled(identity, shown []expr) []expr {
	at := slices.IndexFunc(identity, isSecret)
	if at < 0 {
		return identity
	}
	return extended(extended(identity[:at], shown), identity[at:])
}

// tiesOf gives what breaks the ties of a node's input. Plans may differ in the columns that they need
// there, so a query whose ties depend on those has only one.
func (l *Lowerer) tiesOf(in stream, shown []expr) []expr {
	ties := veiled(in.identity, shown)
	l.unkeyed = l.unkeyed || !l.inPolicy && !slices.Equal(ties, in.identity)
	return ties
}
