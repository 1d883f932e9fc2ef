package costtest

import (
	"fmt"
	"math/rand/v2"
)

// shape is a family of everyday queries. Its generator gives the root table, the form and the defining parts.
type shape struct {
	name     string
	generate func(w *world, r *rand.Rand) *query
}

func anyTable(*table) bool      { return true }
func isLinked(t *table) bool    { return t.linked }
func hasChildren(t *table) bool { return len(t.children) > 0 }

var shapes = []shape{
	{"list", func(w *world, r *rand.Rand) *query { return &query{root: w.some(r, anyTable), form: list} }},
	{"parents", func(w *world, r *rand.Rand) *query {
		t := w.some(r, anyTable)
		return &query{root: t, form: list, parts: []part{withOwner(), withParent(t)}}
	}},
	{"ancestor", func(w *world, r *rand.Rand) *query {
		t := w.some(r, func(t *table) bool { return t.parent.parent != nil })
		where := pick(r, "p.parent_id = :"+t.parent.parent.name, "p.owner_id = auth.uid()", "p.state = 'held'", "p.state <> 'lost'")
		return &query{root: t, form: list, anchored: true, parts: []part{{joins: []join{parentOf(t)}, selects: "p.amount", where: where}}}
	}},
	{"followed", func(w *world, r *rand.Rand) *query {
		t := w.some(r, isLinked)
		return &query{root: t, form: pick(r, list, list, totals), parts: []part{{semi: followed(t)}}}
	}},
	{"tagged", func(w *world, r *rand.Rand) *query {
		t := w.some(r, isLinked)
		links := join{table: t.name + "_tags", alias: "l", to: "r", on: "l.row_id = r.id"}
		return &query{root: t, form: pick(r, list, list, totals), parts: []part{{semi: pick(r,
			&semi{joins: []join{links}, column: "l.row_id", where: "l.tag_id = :tag", unique: true},
			&semi{joins: []join{links, {table: "tags", alias: "g", to: "l", on: "g.id = l.tag_id"}}, column: "l.row_id", where: "g.title = :tagname", unique: true})}}}
	}},
	{"having", func(w *world, r *rand.Rand) *query {
		t := w.some(r, hasChildren)
		return &query{root: t, form: list, parts: []part{{semi: withChild(r, t, pick(r, "c.state = 'lost'", "c.state = 'open'", "c.owner_id = auth.uid()"))}}}
	}},
	{"lacking", func(w *world, r *rand.Rand) *query {
		t := w.some(r, hasChildren)
		s := pick(r, withChild(r, t, "c.state <> 'lost'"), withChild(r, t, "c.state = 'open'"), followed(t))
		s.negated = true
		return &query{root: t, form: list, parts: []part{{semi: s}}}
	}},
	{"involving", func(w *world, r *rand.Rand) *query {
		t := w.some(r, isLinked)
		s := followed(t)
		s.or = "r.owner_id = auth.uid()"
		return &query{root: t, form: list, parts: []part{{semi: s}}}
	}},
	{"nested", func(w *world, r *rand.Rand) *query {
		t := w.some(r, hasChildren)
		children := fmt.Sprintf("FROM %s k WHERE k.parent_id = r.id", pick(r, t.children...).name)
		return &query{root: t, form: list, parts: []part{
			{selects: "(SELECT count(*) " + children + ")"},
			{selects: "(SELECT k.title " + children + " ORDER BY k.at DESC, k.id DESC LIMIT 1)"},
			{selects: fmt.Sprintf("(SELECT json_agg(g.title ORDER BY g.id) FROM %s_tags l JOIN tags g ON g.id = l.tag_id WHERE l.row_id = r.id)", t.name)},
		}}
	}},
	{"totals", func(w *world, r *rand.Rand) *query { return &query{root: w.some(r, anyTable), form: totals} }},
	{"ranking", func(w *world, r *rand.Rand) *query {
		t := w.some(r, anyTable)
		by := pick(r, ownerOf, parentOf(t))
		return &query{root: t, form: ranking(by)}
	}},
	{"rollup", func(w *world, r *rand.Rand) *query {
		t := w.some(r, anyTable)
		return &query{root: t.parent, form: rollup(t)}
	}},
}

// draw makes a query of the shape, with some of the conditions and joins that any query may have.
func (s shape) draw(w *world, r *rand.Rand) *query {
	q := s.generate(w, r)
	q.shape = s.name
	t := q.root
	if !q.anchored && t.parent != nil {
		q.parts = append(q.parts, pick(r, []part{}, []part{}, []part{{where: "r.parent_id = :" + t.parent.name}}, []part{{where: "r.owner_id = auth.uid()"}})...)
	}
	if r.IntN(2) == 0 {
		q.parts = append(q.parts, part{where: pick(r, "r.state IN ('open', 'held')", "r.state = 'held'", "r.title LIKE 'word7 %'", "r.amount > 20", "r.at < '2019-12-30 00:00+00'")})
	}
	if q.form.lists && s.name != "parents" && r.IntN(3) == 0 {
		q.parts = append(q.parts, withOwner())
	}
	return q
}

var ownerOf = join{table: "people", alias: "o", to: "r", on: "o.id = r.owner_id"}

func parentOf(t *table) join {
	return join{table: t.parent.name, alias: "p", to: "r", on: "p.id = r.parent_id"}
}

func withOwner() part { return part{joins: []join{ownerOf}, selects: "o.title"} }

func withParent(t *table) part { return part{joins: []join{parentOf(t)}, selects: "p.title"} }

func followed(t *table) *semi {
	links := join{table: t.name + "_people", alias: "f", to: "r", on: "f.row_id = r.id"}
	return &semi{joins: []join{links}, column: "f.row_id", where: "f.person_id = auth.uid()", unique: true}
}

func withChild(r *rand.Rand, t *table, where string) *semi {
	child := join{table: pick(r, t.children...).name, alias: "c", to: "r", on: "c.parent_id = r.id"}
	return &semi{joins: []join{child}, column: "c.parent_id", where: where}
}

var (
	list   = form{lists: true, selects: "r.id, r.title", tail: "ORDER BY r.at DESC, r.id DESC LIMIT 20"}
	totals = form{selects: "r.state, count(*), sum(r.amount)", tail: "GROUP BY r.state ORDER BY r.state"}
)

func ranking(by join) form {
	return form{
		selects: fmt.Sprintf("%s.id, %[1]s.title, count(*), sum(r.amount)", by.alias), joins: []join{by},
		tail: fmt.Sprintf("GROUP BY %s.id ORDER BY count(*) DESC, %[1]s.id LIMIT 10", by.alias),
	}
}

func rollup(child *table) form {
	return form{
		selects: "r.id, r.title, count(c.id), count(c.id) FILTER (WHERE c.state = 'done')", outer: " LEFT JOIN " + child.name + " c ON c.parent_id = r.id",
		tail: "GROUP BY r.id ORDER BY r.at DESC, r.id DESC LIMIT 20",
	}
}
