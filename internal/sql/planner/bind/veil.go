package bind

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// enclosure is one use of the outermost view or function that reads with other rights than the subscriber's. All inside it
// tie by hashes that its name salts, so that two views of one table cannot be laid side by side.
//
// A veil is lifted if every scan under it shows its whole key. To decide for each scan would have two readers of a WITH query disagree.
type enclosure struct {
	secret, name string
	veils        map[catalog.TableID]*veiled
	// places has the veils of lists and windows, each with what tells its copies from others.
	places map[*logical.Veil]any
	// anew has the veils that stand in for hashes, by the names of those.
	anew map[string]*logical.Veil
	// sequenced is set if a window's value depends on the order of its rows.
	sequenced bool
	// written has the place in the text of each aggregate, which its copies share.
	written map[*logical.Var]any
}

// computedRows stands for groups and recursions in place of a table.
const computedRows catalog.TableID = 0

// veiled is a veil with the keys that it covers.
type veiled struct {
	*logical.Veil
	keys []func() []*logical.Var
}

func (b *Binder) newEnclosure(name string) *enclosure {
	return &enclosure{
		secret: b.catalog.OrderKey(), name: name, veils: map[catalog.TableID]*veiled{}, places: map[*logical.Veil]any{},
		anew: map[string]*logical.Veil{}, written: map[*logical.Var]any{},
	}
}

// encloseView starts an enclosure for the body of a view that needs one. It gives that, or nil.
func (s *scope) encloseView(body *scope, v *catalog.View) *enclosure {
	if s.enclosure != nil || !s.hidesFromSubscriber(body.reader) {
		return nil
	}
	body.enclosure = s.newEnclosure(fmt.Sprintf("view %q %q", v.Schema, v.Name))
	return body.enclosure
}

// encloseFunction is encloseView for a function. A scalar one that the user may call has one value, whoever calls it.
func (s *scope) encloseFunction(body *scope, f *catalog.Function) *enclosure {
	if !f.SecurityDefiner || !s.hidesFromSubscriber(body.reader) ||
		s.enclosure != nil && (f.ReturnsSet || !s.authority(s.options.Role).May("EXECUTE", &f.Object)) {
		return nil
	}
	types := logical.Each(f.Args, func(a catalog.Argument) string { return a.Type.String() })
	body.enclosure = s.newEnclosure(fmt.Sprintf("function %q %q %q", f.Schema, f.Name, types))
	return body.enclosure
}

func (e *enclosure) veil(table catalog.TableID) *veiled {
	if e.veils[table] == nil {
		e.veils[table] = &veiled{Veil: logical.NewVeil(e.secret, fmt.Sprint(e.name, " ", table))}
	}
	return e.veils[table]
}

// veilAfter gives the veil that stands in for a hash.
func (e *enclosure) veilAfter(hash string) *logical.Veil {
	if e.anew[hash] == nil {
		e.anew[hash] = logical.NewVeil(e.secret, "after "+hash)
	}
	return e.anew[hash]
}

func (e *enclosure) allVeils() []*logical.Veil {
	all := slices.AppendSeq(slices.Collect(maps.Keys(e.places)), maps.Values(e.anew))
	for _, v := range e.veils {
		all = append(all, v.Veil)
	}
	return all
}

func (s *scope) noteWritten(a logical.Aggregate, node any) {
	if s.enclosure != nil {
		s.enclosure.written[a.Var] = node
	}
}

// encloses reports whether the text in hand is inside an enclosure. A policy never is: it takes the least key, as PostgreSQL mostly does.
func (s *scope) encloses() bool { return s.enclosure != nil && s.forSubscriber() }

// veilFor gives the veil for rows with a key that may not be complete yet, or nil outside an enclosure.
func (s *scope) veilFor(table catalog.TableID, key func() []*logical.Var) *logical.Veil {
	if !s.encloses() {
		return nil
	}
	v := s.enclosure.veil(table)
	v.keys = append(v.keys, key)
	return v.Veil
}

// newGroup makes a group that has yet to get its keys.
func (s *scope) newGroup(input logical.Rel) *logical.Group {
	group := &logical.Group{Input: input}
	group.Veil = s.veilFor(computedRows, func() []*logical.Var {
		return logical.Each(group.Keys, func(d logical.Def) *logical.Var { return d.Var })
	})
	return group
}

// hideKey keeps the order of a scan from ranking what the subscriber may not read. The scan is of t or of a descendant, and row has t's columns.
func (s *scope) hideKey(t *catalog.Table, scan *logical.Scan, row []*logical.Var) {
	keyless := len(scan.Table.Key) == 0
	if veil := s.veilFor(t.ID, scan.Key); veil != nil {
		hidden := &logical.Hidden{Veil: veil}
		if keyless {
			s.catalog.NoteWholeRow(scan.Table.Name)
		} else {
			hidden.Key = scan.Key()
		}
		for _, v := range scan.Vars {
			v.Hidden = hidden
		}
	} else if s.forSubscriber() && scan.Table.ID != t.ID {
		for _, v := range scan.Vars {
			v.Ungranted = v.Ungranted || !slices.Contains(row, v)
		}
	}
	s.hidesOrder = s.hidesOrder || slices.ContainsFunc(scan.Vars, func(v *logical.Var) bool { return v.Hidden != nil || v.Ungranted })
	if !s.reader.May("SELECT", &t.Object) {
		s.noteTies(t, scan)
	}
}

// noteTies is for a scan under grants on columns. Its order rests on its key's, and without those on all others.
func (s *scope) noteTies(t *catalog.Table, scan *logical.Scan) {
	for _, v := range scan.Key() {
		s.catalog.NoteColumn(v.Name)
		if v.Ungranted || len(scan.Table.Key) == 0 {
			s.catalog.NoteWholeRow(t.Name)
		}
	}
}

// unranked gives the ties for some columns that are no table's key.
func (s *scope) unranked(columns []*logical.Var) []expr {
	if s.encloses() {
		return s.enclosure.veil(computedRows).OverOther(logical.Exprs(columns))
	}
	if i := slices.IndexFunc(columns, func(v *logical.Var) bool { return v.Hidden != nil && !v.Shown }); i >= 0 {
		return columns[i].Hidden.Veil.OverOther(logical.Exprs(columns))
	}
	return logical.Exprs(columns)
}

// close takes the rows of the view or the function, and those of its columns that the user may read. The enclosure may be nil.
func (b *Binder) close(e *enclosure, q *query, readable []expr) {
	if e != nil {
		windowsLookUp := b.settlePlaces(e, q.Rel, readable)
		e.settleKeys(q.Rel, readable)
		b.hashAnew(e, &q.Query, exprsOf(q.columns), windowsLookUp)
	}
}

// settleKeys lifts the veils whose keys are shown.
func (e *enclosure) settleKeys(r logical.Rel, readable []expr) {
	for _, column := range readable {
		if v, ok := column.(*logical.Var); ok && slices.Contains(r.Exposed(), v) {
			show(r, v)
		}
	}
	showFixed(r, logical.SetOf(r.Exposed()))
	hasHidden := func(key func() []*logical.Var) bool {
		return slices.ContainsFunc(key(), func(v *logical.Var) bool { return !v.Shown })
	}
	rest := &logical.Hidden{Veil: e.veil(computedRows).Veil}
	gathered := gatheredVeils(r)
	for _, v := range e.veils {
		if !gathered[v.Veil] && !slices.ContainsFunc(v.keys, hasHidden) {
			v.Lift()
		}
	}
	for _, v := range r.Exposed() {
		if v.Hidden == nil {
			v.Hidden = rest
		}
	}
}

// closeScalar is close for a function's value.
func (b *Binder) closeScalar(e *enclosure, result expr) {
	if e == nil {
		return
	}
	windowsLookUp := b.settlePlaces(e, &logical.Select{}, []expr{result})
	if sub, ok := result.(*logical.Subquery); ok && sub.Result != nil {
		e.settleKeys(sub.Rel, []expr{sub.Result})
	}
	b.hashAnew(e, &logical.Query{Rel: &logical.Select{}}, []expr{result}, windowsLookUp)
}

// show notes that the user may read v, and so the columns that it is a copy of.
func show(r logical.Rel, v *logical.Var) {
	v.Shown = true
	union, ok := r.(*logical.Union)
	if !ok {
		logical.Rebuild(r, func(input logical.Rel) logical.Rel { show(input, v); return input }, func(e expr) expr { return e })
	} else if i := slices.Index(union.Vars, v); i >= 0 {
		for _, branch := range union.Branches {
			if origin, ok := branch.Exprs[i].(*logical.Var); ok && slices.Contains(branch.Rel.Exposed(), origin) {
				show(branch.Rel, origin)
			}
		}
	}
}

// showFixed takes for shown the columns that are the same in all rows, such as member in member = auth.uid(). They order nothing.
func showFixed(r logical.Rel, own logical.Set) {
	switch r := r.(type) {
	case *logical.Limit:
		showFixed(r.Input, own)
	case *logical.Compute:
		showFixed(r.Input, own)
	case *logical.Select:
		for _, e := range r.Where {
			test, ok := e.(*plan.Compare)
			if !ok || test.Op != plan.Equal {
				continue
			}
			for _, sides := range [][2]expr{{test.Left, test.Right}, {test.Right, test.Left}} {
				if v, _ := sides[0].(*logical.Var); own[v] && !logical.Summarize(sides[1]).Reads.Meets(own) {
					show(r, v)
				}
			}
		}
	}
}

// constantCall is what is known of a function without arguments, such as my_team().
type constantCall struct {
	inPolicy   bool
	enclosures []*enclosure
}

func (s *scope) noteConstantCall(f *catalog.Function, e *enclosure) {
	if len(f.Args) > 0 || !f.SecurityDefiner {
		return
	}
	call := s.constantCalls[f]
	call.inPolicy = call.inPolicy || !s.forSubscriber()
	if e != nil {
		call.enclosures = append(call.enclosures, e)
	}
	s.constantCalls[f] = call
}

// agreeWithPolicies has such a function give the query the value that it gives the query's policies.
func (b *Binder) agreeWithPolicies() {
	for _, call := range b.constantCalls {
		for _, e := range call.enclosures {
			if !call.inPolicy {
				break
			}
			for _, v := range e.allVeils() {
				v.Lift()
			}
		}
	}
}
