package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// This file plans what a write or a locking read does with a row that changed before it was locked.

// recheck is the condition that such a row must still meet.
func recheck(target *logical.Scan, conditions ...expr) expr {
	if target.Policy != nil {
		conditions = append([]expr{target.Policy}, conditions...)
	}
	return logical.And(conditions...)
}

// joinedColumns gives a step's Joined: the columns of its target that an outer join, a lateral item, an EXISTS or a
// join with a union reads. What PostgreSQL makes of those after a change depends on its plan.
func (b *Binder) joinedColumns(target []*logical.Var, rows *logical.Select) (columns []int) {
	var joins []expr
	var unions []*logical.Var
	for _, item := range rows.Items {
		joins = append(joins, &logical.Subquery{Rel: item.Rel})
		if b.mergesUnion(item.Rel) {
			unions = append(unions, item.Rel.Exposed()...)
		}
	}
	ofUnions := logical.SetOf(unions)
	for _, condition := range rows.Where {
		if b.reuse(1, condition).Reads.Meets(ofUnions) || hasExists(condition) {
			joins = append(joins, condition)
		}
	}
	reads := b.reuse(1, joins...).Reads
	for i, v := range target {
		if reads[v] {
			columns = append(columns, i)
		}
	}
	return columns
}

// hasExists reports whether e has an EXISTS, which is also what IN and ANY become.
func hasExists(e expr) (found bool) {
	logical.Replace(e, func(e expr) expr {
		sub, ok := e.(*logical.Subquery)
		if !ok {
			return nil
		}
		found = found || sub.Result == nil
		return e
	})
	return found
}

// mergesUnion reports whether PostgreSQL may merge a union in r into the join around it.
func (b *Binder) mergesUnion(r logical.Rel) bool {
	b.budget.Spend(1)
	switch r := r.(type) {
	case *logical.Compute:
		return b.mergesUnion(r.Input)
	case *logical.Select:
		return slices.ContainsFunc(r.Items, func(item logical.Item) bool { return b.mergesUnion(item.Rel) })
	}
	_, isUnion := r.(*logical.Union)
	return isUnion
}
