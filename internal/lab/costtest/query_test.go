package costtest

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// query is a question that can be spelled in several ways. Its root table has the alias r.
type query struct {
	shape string
	root  *table
	form  form
	// parts can each be left out, to find a smaller case.
	parts []part
	// anchored is set if a part already says which rows the user looks at.
	anchored bool
}

// form is what a query makes of its rows.
type form struct {
	// lists is set if it has one row for each of the root's, so that parts can add columns.
	lists                bool
	selects, outer, tail string
	joins                []join
}

type part struct {
	joins          []join
	selects, where string
	semi           *semi
}

// join is an inner join of a table to the one with the alias to.
type join struct{ table, alias, to, on string }

// semi keeps the root's rows whose key is in a column of other tables.
type semi struct {
	joins         []join
	column, where string
	// or is a condition that keeps a row too.
	or string
	// unique says that a row has at most one match, so that a join is equivalent.
	unique, negated bool
}

// spelling is one way to write a query. The zero value is the plainest.
type spelling struct {
	name                                string
	reversed, tenant, in, join, renamed bool
}

var spellings = []spelling{
	{name: "plain"},
	{name: "with a redundant tenant filter", tenant: true},
	{name: "with its tables and conditions in reverse", reversed: true},
	{name: "with IN", in: true},
	{name: "with JOIN", join: true},
	{name: "with its policies' names in reverse", renamed: true},
}

// statement is a spelled query. Its parameters are named, and each subscriber has its own values.
type statement struct {
	spelling  string
	role, sql string
	params    []string
}

// statements gives each distinct spelling, the plain one first.
func (q *query) statements(w *world) (all []statement) {
	for _, s := range spellings {
		next := q.spell(w, s)
		if !slices.ContainsFunc(all, func(other statement) bool { return other.sql == next.sql && other.role == next.role }) {
			all = append(all, next)
		}
	}
	return all
}

var namedParameter = regexp.MustCompile(` :[a-z]+`)

func (q *query) spell(w *world, s spelling) statement {
	selects, joins, conditions := []string{q.form.selects}, slices.Clone(q.form.joins), []string{}
	for _, p := range q.parts {
		selects, joins, conditions = append(selects, p.selects), append(joins, p.joins...), append(conditions, p.where)
		switch m := p.semi; {
		case m == nil:
		case s.join && m.unique && !m.negated && m.or == "":
			joins, conditions = append(joins, m.joins...), append(conditions, m.where)
		default:
			conditions = append(conditions, m.spell(s))
		}
	}
	switch {
	case s.tenant && q.root.tenanted:
		conditions = append(conditions, "r.tenant_id = :tenant")
	case s.tenant && q.root.parent.tenanted && slices.Contains(joins, parentOf(q.root)):
		conditions = append(conditions, "p.tenant_id = :tenant")
	}
	if s.reversed {
		slices.Reverse(conditions)
	}
	out := statement{spelling: s.name, role: usualRole}
	if s.renamed && slices.ContainsFunc(q.tables(w), func(name string) bool { return len(w.policies[name]) > 1 }) {
		out.role = renamedRole
	}
	sql := fmt.Sprintf("SELECT %s FROM %s%s", joined(selects, ", "), from(slices.Insert(joins, 0, join{table: q.root.name, alias: "r"}), s.reversed), q.form.outer)
	if where := joined(conditions, " AND "); where != "" {
		sql += " WHERE " + where
	}
	out.sql = namedParameter.ReplaceAllStringFunc(sql+" "+q.form.tail, func(name string) string {
		out.params = append(out.params, name[2:])
		return fmt.Sprint(" $", len(out.params))
	})
	return out
}

func joined(texts []string, separator string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), separator)
}

// spell never gives NOT IN, whose meaning differs from that of NOT EXISTS.
func (m *semi) spell(s spelling) string {
	tables := from(m.joins, s.reversed)
	text := fmt.Sprintf("EXISTS (SELECT 1 FROM %s WHERE %s AND %s)", tables, m.joins[0].on, m.where)
	switch {
	case m.negated:
		return "NOT " + text
	case s.in:
		text = fmt.Sprintf("r.id IN (SELECT %s FROM %s WHERE %s)", m.column, tables, m.where)
	}
	switch {
	case m.or == "":
		return text
	case s.reversed:
		return fmt.Sprintf("(%s OR %s)", text, m.or)
	}
	return fmt.Sprintf("(%s OR %s)", m.or, text)
}

// from writes a tree of joins from its first table or from its last, each table after one that it joins.
func from(joins []join, reversed bool) string {
	waiting := slices.Clone(joins)
	if reversed {
		slices.Reverse(waiting)
	}
	placed, text := []join{waiting[0]}, waiting[0].table+" "+waiting[0].alias
	for waiting = waiting[1:]; len(waiting) > 0; {
		var on string
		i := slices.IndexFunc(waiting, func(next join) bool {
			for _, before := range placed {
				if next.to == before.alias {
					on = next.on
				} else if before.to == next.alias {
					on = cmp.Or(on, before.on)
				}
			}
			return on != ""
		})
		text += fmt.Sprintf(" JOIN %s %s ON %s", waiting[i].table, waiting[i].alias, on)
		placed, waiting = append(placed, waiting[i]), slices.Delete(waiting, i, i+1)
	}
	return text
}

var word = regexp.MustCompile(`[a-z_]+`)

// tables names those that the query reads, and those that their policies read.
func (q *query) tables(w *world) (names []string) {
	texts := []string{q.spell(w, spelling{}).sql}
	for i := 0; i < len(texts); i++ {
		for _, name := range word.FindAllString(texts[i], -1) {
			if w.policies[name] != nil && !slices.Contains(names, name) {
				names, texts = append(names, name), append(texts, w.policies[name]...)
			}
		}
	}
	return names
}

// guard is the costliest among the query's tables.
func (q *query) guard(w *world) (g guard) {
	names := q.tables(w)
	for _, t := range w.tables {
		if slices.Contains(names, t.name) {
			g = max(g, t.guard)
		}
	}
	return g
}

// without gives the query with one part fewer.
func (q *query) without(part int) *query {
	smaller := *q
	smaller.parts = slices.Delete(slices.Clone(q.parts), part, part+1)
	return &smaller
}
