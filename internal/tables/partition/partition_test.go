package partition_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/partition"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const root, days = catalog.TableID(1), 12

// The root's columns.
const (
	idColumn, dayColumn, nColumn, width = 0, 2, 3, 4
)

// table has a column for each letter, of which - is a dropped one.
func table(id catalog.TableID, columns string, children ...catalog.TableID) *catalog.Table {
	t := &catalog.Table{Object: catalog.Object{Name: fmt.Sprint("t", id)}, ID: id, Children: children, Partitioned: len(children) > 0}
	for _, name := range columns {
		t.Columns = append(t.Columns, &catalog.Column{Name: string(name), Type: value.Type{Base: value.BaseInt4}, Dropped: name == '-'})
	}
	if key := []int{t.ColumnIndex("i"), t.ColumnIndex("d")}; t.Partitioned {
		t.Primary = &catalog.Primary{Columns: key}
	} else {
		t.Key = key
	}
	return t
}

func bounded(t *catalog.Table, column string, bound catalog.Bound) *catalog.Table {
	bound.Column = t.ColumnIndex(column)
	t.Bound = &bound
	return t
}

// family has ranges, lists below one of them, a default, and three layouts.
func family(keyed bool) *catalog.Catalog {
	cat := &catalog.Catalog{Tables: []*catalog.Table{
		table(root, "i-dn", 5, 2, 8, 3, 4),
		bounded(table(2, "i-dn"), "d", catalog.Bound{High: "3", IncludeHigh: true}),
		bounded(table(3, "idn"), "d", catalog.Bound{Low: "3", High: "5"}),
		bounded(table(4, "nd-i"), "d", catalog.Bound{Low: "10"}),
		bounded(table(5, "dni", 6, 7), "d", catalog.Bound{Low: "5", High: "8"}),
		bounded(table(6, "i-dn"), "i", catalog.Bound{Values: []string{"7", "1", "3"}}),
		table(7, "idn"),
		table(8, "i-dn"),
	}}
	if !keyed {
		cat.Tables[0].Primary.Columns = nil
	}
	return cat
}

func leafOf(id, day int64) catalog.TableID {
	switch {
	case day < 3 || day == 3 && id < 20:
		return 2
	case day < 5:
		return 3
	case day < 8 && (id == 1 || id == 3 || id == 7):
		return 6
	case day < 8:
		return 7
	case day < 10:
		return 8
	}
	return 4
}

func rowOf(t *catalog.Table, id, day int64, n value.Value) value.Row {
	values := make([]value.Value, len(t.Columns))
	values[t.ColumnIndex("i")], values[t.ColumnIndex("d")], values[t.ColumnIndex("n")] = value.Int(id), value.Int(day), n
	return value.NewRow(values...)
}

func apply(t testing.TB, s *store.Store, ops ...entry.Op) entry.Commit {
	commit, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: ops})
	testkit.Check(t, err)
	return commit
}

func set(cat *catalog.Catalog) entry.Op { return entry.Op{Kind: entry.SetCatalog, Catalog: cat} }

var remainder = access.Derive(width, []*access.Formula{{ID: access.FormulaID("id % 5"), Reads: []int{idColumn}, Value: func(row value.Row) value.Value {
	return value.Int(row.Value(idColumn).Int() % 5)
}}})

func randomValue(random *rand.Rand) value.Value {
	if random.IntN(6) == 0 {
		return value.Null
	}
	return value.Int(random.Int64N(days))
}

func randomRequest(random *rand.Rand) *access.Request {
	request, columns := &access.Request{Table: root}, []int{idColumn, dayColumn, nColumn}
	coin := func() bool { return random.IntN(2) == 0 }
	if coin() {
		request.Derived, columns = remainder, append(columns, width)
	}
	for range 1 + random.IntN(4) {
		var r access.Range
		for _, column := range columns {
			switch kind := random.IntN(6); {
			case kind == 0:
				r.Equal = append(r.Equal, access.Equal{Column: column, Value: randomValue(random)})
			case kind == 1 && r.Span == nil:
				r.Span = &access.Span{Column: column, Low: randomValue(random), High: randomValue(random), ExcludeLow: coin(), ExcludeHigh: coin()}
			}
		}
		request.Ranges = append(request.Ranges, r)
	}
	resumes := coin()
	for _, i := range random.Perm(len(columns))[:random.IntN(3)] {
		request.Order = append(request.Order, value.Order{Column: columns[i], Descending: coin(), NullsFirst: coin()})
		if resumes {
			request.After = append(request.After, randomValue(random))
		}
	}
	return request
}

func checkRead(t *testing.T, s *store.Store, rows []value.Row, request *access.Request) {
	pin := s.PinHead()
	defer pin.Release()
	var got, want []value.Row
	testkit.Check(t, pin.Snapshot().Read(request, func(row value.Row) bool { got = append(got, row); return true }))
	for _, row := range rows {
		row = request.Derived.Extend(row)
		inside := slices.ContainsFunc(request.Ranges, func(r access.Range) bool { return r.Contains(row) })
		if inside && (request.After == nil || value.CompareToKey(request.Order, row, request.After) > 0) {
			want = append(want, row)
		}
	}
	sorted := slices.IsSortedFunc(got, func(a, b value.Row) int { return value.CompareRows(request.Order, a, b) })
	slices.Sort(got)
	slices.Sort(want)
	if !sorted || !slices.Equal(got, want) {
		t.Fatalf("%+v gave %d rows (sorted: %v), want %d", request, len(got), sorted, len(want))
	}
}

// The rows are known only from the changes that commits list for the root.
func TestReadsAndChangesAreThoseOfOneTable(t *testing.T) {
	for _, keyed := range []bool{true, false} {
		random, cat, s := rand.New(rand.NewPCG(1, 2)), family(keyed), store.New(store.Options{})
		apply(t, s, set(cat))
		var rows []value.Row
		present := map[[2]int64]bool{}
		for range 1500 {
			id, day := random.Int64N(40), random.Int64N(days)
			leaf := cat.Table(leafOf(id, day))
			op := entry.Op{Kind: entry.Insert, Table: leaf.ID, New: rowOf(leaf, id, day, randomValue(random))}
			if present[[2]int64{id, day}] {
				op.Kind = entry.Update
				if random.IntN(3) == 0 {
					op.Kind, op.Old, op.New = entry.Delete, op.New, ""
				}
			}
			present[[2]int64{id, day}] = op.Kind != entry.Delete
			for _, c := range apply(t, s, op).Changes {
				if c.Table != root {
					continue
				}
				if c.Old != "" && c.New != "" && (!keyed || c.Same != entry.SameColumns(c.Old, c.New)) {
					t.Fatalf("the update %+v does not suit the table", c)
				}
				rows = slices.DeleteFunc(append(rows, c.New), func(row value.Row) bool { return row == "" || row == c.Old })
			}
			checkRead(t, s, rows, randomRequest(random))
		}
	}
}

// daily has a partition for each of so many days.
func daily(from, to int) *catalog.Catalog {
	cat := &catalog.Catalog{}
	var children []catalog.TableID
	for day := from; day < to; day++ {
		children = append(children, catalog.TableID(100+day))
		cat.Tables = append(cat.Tables, bounded(table(catalog.TableID(100+day), "i-dn"), "d", catalog.Bound{Low: fmt.Sprint(day), High: fmt.Sprint(day + 1)}))
	}
	cat.Tables = append(cat.Tables, table(root, "i-dn", children...))
	return cat
}

func insert(id, day int) entry.Op {
	return entry.Op{Kind: entry.Insert, Table: catalog.TableID(100 + day), New: rowOf(table(0, "i-dn"), int64(id), int64(day), value.Null)}
}

func TestATableIsReshapedOnlyIfRowsComeOrGoWithAPartition(t *testing.T) {
	wider := daily(0, 2)
	for _, own := range wider.Tables {
		own.Columns = table(0, "i-dnx").Columns
	}
	for name, c := range map[string]struct {
		ops      []entry.Op
		reshaped bool
	}{
		"an empty one":           {[]entry.Op{set(daily(0, 3)), insert(2, 0)}, false},
		"a new column":           {[]entry.Op{set(wider), insert(2, 0)}, false},
		"one with a row":         {[]entry.Op{set(daily(0, 3)), insert(2, 2)}, true},
		"one that awaits a copy": {[]entry.Op{set(daily(0, 3).Marking([]catalog.TableID{102}))}, true},
		"a copy":                 {[]entry.Op{set(daily(0, 2).Marking([]catalog.TableID{100}))}, true},
		"a dropped one":          {[]entry.Op{set(daily(1, 2))}, true},
		"a truncated one":        {[]entry.Op{{Kind: entry.Truncate, Table: 100}}, true},
	} {
		s := store.New(store.Options{})
		apply(t, s, set(daily(0, 2)), insert(1, 0))
		commit := apply(t, s, c.ops...)
		listed := slices.ContainsFunc(commit.Changes, func(c entry.TableChange) bool { return c.Table == root })
		if slices.Contains(commit.Reshaped, root) != c.reshaped || listed == c.reshaped {
			t.Errorf("%s reshaped %v, with the changes %v", name, commit.Reshaped, commit.Changes)
		}
	}
}

// noting notes which tables are read.
type noting struct {
	access.Reader
	tables map[catalog.TableID]bool
}

func (n noting) Read(request *access.Request, yield func(value.Row) bool) error {
	n.tables[request.Table] = true
	return n.Reader.Read(request, yield)
}

var pages = []struct {
	name    string
	request access.Request
	leaves  int
}{
	{"one day", access.Request{Ranges: []access.Range{{Equal: []access.Equal{{Column: dayColumn, Value: value.Int(7)}}}}}, 1},
	{"the latest", access.Request{Ranges: []access.Range{{}}, Order: []value.Order{{Column: dayColumn, Descending: true, NullsFirst: true}}}, 3},
	{"a week by ID", access.Request{Ranges: []access.Range{{Span: &access.Span{Column: dayColumn, Low: value.Int(7), High: value.Int(14), ExcludeHigh: true}}}, Order: []value.Order{{}}}, 7},
	{"all by ID", access.Request{Ranges: []access.Range{{}}, Order: []value.Order{{}}}, 2000},
}

// large has 2,000 partitions of 10 rows.
func large(t testing.TB) (*partition.Table, access.Reader) {
	cat, s := daily(0, 2000), store.New(store.Options{})
	ops := []entry.Op{set(cat)}
	for i := range 20_000 {
		ops = append(ops, insert(i, i/10))
	}
	apply(t, s, ops...)
	pin := s.PinHead()
	t.Cleanup(pin.Release)
	return partition.Of(cat).Table(root), pin.Snapshot()
}

func readPage(t testing.TB, table *partition.Table, stored access.Reader, request access.Request) {
	rows := 0
	testkit.Check(t, table.Read(stored, &request, func(value.Row) bool { rows++; return rows < 20 }))
}

func TestAPageReadsOnlyThePartitionsThatCanHaveItsRows(t *testing.T) {
	table, stored := large(t)
	for _, page := range pages {
		read := noting{stored, map[catalog.TableID]bool{}}
		readPage(t, table, read, page.request)
		if len(read.tables) != page.leaves {
			t.Errorf("%s read %d partitions, want %d", page.name, len(read.tables), page.leaves)
		}
	}
}

func BenchmarkPage(b *testing.B) {
	table, stored := large(b)
	for _, page := range pages {
		b.Run(page.name, func(b *testing.B) {
			for b.Loop() {
				readPage(b, table, stored, page.request)
			}
		})
	}
}

// Routing takes a table's changes in groups only if they were foreseen, and are together.
func TestTheChangesOfAPartitionedTableAreForeseenAndTogether(t *testing.T) {
	cat, s := family(true), store.New(store.Options{})
	apply(t, s, set(cat))
	var inserts, updates []entry.Op
	for id := range int64(200) {
		leaf := cat.Table(leafOf(id, id%days))
		inserts = append(inserts, entry.Op{Kind: entry.Insert, Table: leaf.ID, New: rowOf(leaf, id, id%days, value.Null)})
		updates = append(updates, entry.Op{Kind: entry.Update, Table: leaf.ID, New: rowOf(leaf, id, id%days, value.Int(1))})
	}
	apply(t, s, inserts...)
	parts := []*entry.Part{entry.NewPart(updates[:90]), entry.NewPart(updates[90:])}
	expected := slices.Concat(s.Stage(parts[:1]), s.Stage(parts[1:]))
	commit, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Parts: parts, Unjoined: true})
	testkit.Check(t, err)
	runs := map[catalog.TableID][]int{}
	for _, run := range entry.TableRuns(commit.Changes) {
		runs[run[0].Table] = append(runs[run[0].Table], len(run))
		for _, c := range run {
			if !slices.Contains(expected, c) {
				t.Fatalf("%+v was not foreseen", c)
			}
		}
	}
	if !slices.Equal(runs[root], []int{len(updates)}) || len(runs[5]) != 1 {
		t.Errorf("the tables' changes came in runs of %v", runs)
	}
}
