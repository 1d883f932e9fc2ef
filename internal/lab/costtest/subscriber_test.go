package costtest

import (
	"fmt"
	"slices"
	"strconv"
)

// subscriber is a user with values for the parameters that a query may name.
type subscriber struct {
	tenant, number int
	sub            string
	values         map[string]string
}

// pair is two people who ask with the same values. The first pays for plans, indexes and shared work.
type pair struct{ first, second *subscriber }

func (s *subscriber) String() string {
	return fmt.Sprintf("person %d of tenant %d", s.number, s.tenant)
}

func (s *subscriber) claims(role string) string {
	return fmt.Sprintf(`{"role": %q, "sub": %q, "tenant": %d}`, role, s.sub, s.tenant)
}

func (s *subscriber) params(st statement) (params []*string) {
	for _, name := range st.params {
		params = append(params, new(s.values[name]))
	}
	return params
}

// pairs has an admin, people who own much and little, busy and quiet parents and tags, and a small tenant.
func (r *reference) pairs(w *world) (pairs []pair) {
	for _, p := range []struct{ tenant, number, percentile int }{{0, 0, 0}, {0, 2, 10}, {0, 60, 0}, {0, 240, 70}, {1, 4, 30}} {
		values := map[string]string{
			"tenant": strconv.Itoa(p.tenant), "tag": strconv.Itoa(p.tenant*100 + p.percentile*40/100), "tagname": fmt.Sprint("tag ", p.percentile*40/100),
		}
		for _, t := range w.tables {
			values[t.name] = r.one(`SELECT id FROM %s WHERE tenant_id = %d AND n >= %d ORDER BY n LIMIT 1`, t.name, p.tenant, t.rows*p.percentile/100)
		}
		person := func(number int) *subscriber {
			return &subscriber{tenant: p.tenant, number: number, sub: r.one(`SELECT person(%d)`, p.tenant*1000+number), values: values}
		}
		pairs = append(pairs, pair{first: person(p.number + 1), second: person(p.number)})
	}
	return pairs
}

// write is a transaction on a row or two, and another that undoes it.
type write struct{ do, undo string }

// writes are the everyday changes to some tables, near the rows that a subscriber looks at and elsewhere.
func (r *reference) writes(w *world, names []string, near *subscriber) (writes []write) {
	add := func(do, undo string, args ...any) {
		writes = append(writes, write{do: fmt.Sprintf(do, args...), undo: fmt.Sprintf(undo, args...)})
	}
	add(`INSERT INTO people VALUES (person(%d), 0, 'new'); INSERT INTO members VALUES (0, person(%[1]d), false)`,
		`DELETE FROM members WHERE person_id = person(%d); DELETE FROM people WHERE id = person(%[1]d)`, 999)
	add(`UPDATE people SET seen = 1 WHERE id = '%s'`, `UPDATE people SET seen = 0 WHERE id = '%s'`, near.sub)
	add(`UPDATE people SET title = title || '!' WHERE id = '%s'`, `UPDATE people SET title = rtrim(title, '!') WHERE id = '%s'`, near.sub)
	for _, t := range w.tables {
		if !slices.Contains(names, t.name) {
			continue
		}
		parent := "NULL"
		if t.parent != nil {
			parent = "'" + near.values[t.parent.name] + "'"
		}
		for _, year := range []int{2021, 2001} {
			add(`INSERT INTO %[1]s VALUES (key(999999), 0, 0, %[2]s, '%[3]s', 'held', false, 50, 'word7 is new', '%[4]d-01-01 00:00+00')`,
				`DELETE FROM %[1]s WHERE id = key(999999)`, t.name, parent, near.sub, year)
		}
		for _, order := range []string{"at DESC, id", "n DESC"} {
			id := r.one(`SELECT id FROM %s WHERE tenant_id = 0 AND state = 'open' AND owner_id <> '%s' ORDER BY %s LIMIT 1`, t.name, near.sub, order)
			add(`UPDATE %s SET title = title || '!', amount = amount + 1 WHERE id = '%s'`, `UPDATE %s SET title = rtrim(title, '!'), amount = amount - 1 WHERE id = '%s'`, t.name, id)
			add(`UPDATE %s SET state = 'lost' WHERE id = '%s'`, `UPDATE %s SET state = 'open' WHERE id = '%s'`, t.name, id)
			add(`UPDATE %s SET at = at + interval '3650 days' WHERE id = '%s'`, `UPDATE %s SET at = at - interval '3650 days' WHERE id = '%s'`, t.name, id)
		}
		for _, link := range [][3]string{{t.name + "_people", "person_id", near.sub}, {t.name + "_tags", "tag_id", near.values["tag"]}} {
			if slices.Contains(names, link[0]) {
				id := r.one(`SELECT id FROM %s WHERE tenant_id = 0 AND n > %d AND id NOT IN (SELECT row_id FROM %s) ORDER BY n LIMIT 1`, t.name, t.rows/2, link[0])
				add(`INSERT INTO %[1]s VALUES ('%[4]s', '%[3]s')`, `DELETE FROM %[1]s WHERE row_id = '%[4]s' AND %[2]s = '%[3]s'`, link[0], link[1], link[2], id)
			}
		}
	}
	return writes
}
