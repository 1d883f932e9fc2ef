package window

import (
	"hash/maphash"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/rangeset"
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Most subqueries and joins look up a row by its key, and a cell for each key takes a kilobyte to
// repeat what the store has. So once a subplan has had a few cells, one keyring serves all further
// keys. It holds no rows. It reads the store each time that it is asked, and remembers only a hash of
// the key. It has one scanner, so the keys also share what their table's policy needs.
//
// A change with a key that was asked for is judged as it was and as it is. From that difference and
// the present rows follows the key's former answer, which is all that revising a scan needs.
type keyring struct {
	cell
	// account is the scanner's host. The user is not charged for it, as hidden rows decide how it is routed.
	account host
	scanner scanner
	plan    *keyedPlan
	// common is the range of the plan's scan, unless no row can lie in that.
	common rangeset.List
	// asked has the hashes of the keys' ranges, and like is one of those. Keys that collide share a route.
	asked map[uint64]struct{}
	like  access.Range
	// See keyroutes.go for these.
	routes [][]match.Route
	wide   bool

	// Past mostAsked, the keyring forgets all its keys at the next commit, since nothing says which
	// are still needed. firstKeys and asks count those of the work that filledIn names.
	firstKeys, asks int
	filledIn        uint32
	tidy            clockOp

	// changed has what the commit in progress did to each key's rows. lost says that this is not known,
	// and that all keys must be asked for again.
	changed []changedKey
	lost    bool
}

const (
	// A keyring is tidied once its keys have doubled, with spareKeys more, and one for every asksPerKey
	// questions that filled it. That spreads the cost of asking again over the new keys.
	spareKeys, asksPerKey = 16, 8
	// A key that takes more work than maxKeyCost to look up gets a cell.
	maxKeyCost = 64
)

// minKeyedCells is how many cells a subplan gets in one piece of work before it has a keyring. Those answer
// without reading, which suits a user's few tenants or teams. Tests lower it.
var minKeyedCells int32 = 4

var keyringSeed = maphash.MakeSeed()

// keyringKey gives the key of the keyring that could answer for some arguments, or nil.
func (p *Pass) keyringKey(dst []byte, keyed *keyedPlan, args []value.Value) []byte {
	var scratch [8]value.Value
	shared := append(scratch[:0], args...)
	for _, i := range keyed.args {
		if shared[i].IsNull() {
			return nil
		}
		shared[i] = value.Null
	}
	if slices.ContainsFunc(args, func(v value.Value) bool { return v.Err() != nil }) {
		return nil
	}
	return appendCellKey(dst, p.excused, &keyed.fingerprint, shared)
}

// keyringFor gives the keyring that should answer in place of a subplan's cell, or nil. It must stay
// the same for a dependent and a key throughout a commit, as only one of the two knows the former answer.
func (p *Pass) keyringFor(d *dependent, sub *plan.Subplan, args []value.Value, cellKey []byte) (*keyring, error) {
	keyed := formsOf(sub).keyed
	if keyed == nil {
		return nil, nil
	}
	own := p.set.cells[string(cellKey)]
	if own != nil && (p.kind != applying || d.reads(own)) {
		return nil, nil
	}
	var scratch [128]byte
	key := p.keyringKey(scratch[:0], keyed, args)
	if key == nil {
		return nil, nil
	}
	switch c := p.set.cells[string(key)]; {
	case own != nil && (c == nil || !d.reads(c)):
		return nil, nil
	case c != nil:
		return c.op.(*keyring), nil
	}
	if p.cellsMade == nil {
		p.cellsMade = map[uint64]int32{}
	}
	hash := maphash.Bytes(keyringSeed, key)
	if p.cellsMade[hash]++; p.cellsMade[hash] <= minKeyedCells {
		return nil, nil
	}
	return p.newKeyring(string(key), keyed)
}

func (p *Pass) newKeyring(key string, keyed *keyedPlan) (*keyring, error) {
	if err := p.hold(keyringBytes + 2*len(key)); err != nil {
		return nil, err
	}
	k := &keyring{plan: keyed}
	k.init(p, key)
	k.op, k.cost, k.tidy.host = k, math.MaxInt32, &k.host
	k.account = host{set: p.set, parent: &k.cell, args: k.encodedArgs().AppendValues(nil)}
	k.resize(keyringBytes + 2*len(key))
	k.scanner.open(p, &k.account, keyed.scan)
	k.scanner.keyring, k.scanner.reads = k, keyed.scan.reads
	if err := k.forget(p); err != nil {
		k.cell.close()
		return nil, err
	}
	k.common = k.scanner.ranges.List()
	p.set.addCell(&k.cell)
	return k, nil
}

// forget leaves the keyring as if it had never been asked.
func (k *keyring) forget(p *Pass) error {
	s := &k.scanner
	k.tidy.close()
	k.removeKeyRoutes()
	s.removeRoutes()
	s.dropTraces()
	s.dropAlarm()
	s.dependent.unlink(k.set)
	k.countKeys(-len(k.asked))
	k.asked, k.wide, k.firstKeys, k.asks, k.filledIn = nil, false, 0, 0, k.set.runs
	s.scan, s.lookedAt, s.maxLinks = k.plan.scan, minRevisedRows, math.MaxInt32
	defer p.saveEnv().restore(p)
	return s.findRanges(p)
}

func (k *keyring) mostAsked() int { return 2*k.firstKeys + spareKeys + k.asks/asksPerKey }

// countKeys charges the user for a route for each key, whether or not it has one.
func (k *keyring) countKeys(keys int) {
	k.resize(keys * keyBytes)
	k.charge(keys * routeBytes)
}

// ask gives the answer of the subplan for some arguments, and links d to the keyring. It reports if
// the key had better get a cell.
func (k *keyring) ask(p *Pass, d *dependent, args []value.Value, inThePast bool) (found answer, costly bool, err error) {
	defer p.saveEnv().restore(p)
	if !d.reads(&k.cell) {
		d.link(&k.cell)
	}
	if err := k.refresh(p); err != nil {
		return answer{}, false, err
	}
	var scratch [4]value.Value
	key := scratch[:0]
	for _, i := range k.plan.args {
		key = append(key, args[i])
	}
	if d.asked |= bitsOf(key); k.filledIn == k.set.runs {
		k.asks++
	}
	p.key = value.AppendRow(p.key[:0], key)
	if inThePast && len(k.changed) > 0 {
		if i, changed := k.findChanged(value.Row(p.key)); changed {
			found, err = k.answerBefore(p, key, k.changed[i].changes)
			return found, false, err
		}
	}
	if found, known := p.answers[askedKey{k, string(p.key)}]; known {
		return found, false, nil
	}
	return k.answerNow(p, key)
}

// askedKey is a key of a keyring, as a row.
type askedKey struct {
	keyring *keyring
	key     string
}

// answerNow reads a key's rows. One that keeps coming is read only twice in a piece of work.
func (k *keyring) answerNow(p *Pass, key []value.Value) (found answer, costly bool, err error) {
	r, possible := k.rangeOf(key)
	if !possible {
		return answer{}, false, nil
	}
	hash := match.HashRange(r)
	_, again := k.asked[hash]
	if !again {
		if err := k.add(p, r, hash); err != nil {
			return answer{}, false, err
		}
	}
	before := p.work()
	rows, err := k.find(p, r, k.enough())
	if len(rows) > 0 {
		found = answer{rows[0].Row, len(rows)}
	}
	if p.items.give(rows); again && err == nil {
		if p.answers == nil {
			p.answers = map[askedKey]answer{}
		}
		p.answers[askedKey{k, string(value.NewRow(key...))}] = found
	}
	// A new cell could not tell what the key gave before this commit.
	return found, p.work()-before > maxKeyCost && (!again || p.kind != applying), err
}

func (k *keyring) add(p *Pass, r access.Range, hash uint64) error {
	if k.asked == nil {
		k.asked, k.like = map[uint64]struct{}{}, access.Range{Equal: make([]access.Equal, len(r.Equal))}
		for i, eq := range r.Equal {
			k.like.Equal[i].Column = eq.Column
		}
	}
	k.asked[hash] = struct{}{}
	k.countKeys(1)
	k.scanner.lookedAt += 2
	if k.filledIn == k.set.runs {
		k.firstKeys++
	} else if len(k.asked) == k.mostAsked()+1 {
		k.tidy.waitFor(p.NowMicros)
	}
	if err := k.route(p, r); err != nil {
		return err
	}
	return p.hold(keyBytes + routeBytes)
}

// enough is how many of a key's rows settle its answer.
func (k *keyring) enough() int {
	if k.plan.onlyPresence() {
		return 1
	}
	return 2
}

func (k *keyring) answerBefore(p *Pass, key []value.Value, changes []change) (answer, error) {
	r, _ := k.rangeOf(key) // It has had rows.
	rows, err := k.find(p, r, k.enough()+len(changes))
	var now sorted.Rows
	for _, it := range rows {
		now.Insert(it.Row)
	}
	p.items.give(rows)
	return answerBefore(&now, changes), err
}

// find gives the subplan's rows in a key's range, up to a number of them. Their list is lent by p.items.
func (k *keyring) find(p *Pass, r access.Range, most int) (rows []sorted.Item, err error) {
	if open, err := k.passesGate(p, r); !open || err != nil {
		return nil, err
	}
	if rows, _, err = k.scanner.readRanges(p, []access.Range{r}, wanted{upTo: sorted.Whole, enough: allRows, most: most}); err == nil {
		err = p.examine(1)
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		rows[i].Row, err = k.project(p, rows[i].Row)
	}
	return rows, err
}

func (k *keyring) rangeOf(key []value.Value) (r access.Range, possible bool) {
	if len(k.common) == 0 {
		return r, false
	}
	var scratch [4]access.Equal
	pins := scratch[:0]
	for i, column := range k.plan.columns {
		pins = append(pins, access.Equal{Column: column, Value: key[i]})
	}
	return rangeset.Pin(k.common[0], pins)
}

func (k *keyring) passesGate(p *Pass, r access.Range) (bool, error) {
	if k.plan.gate == nil {
		return true, nil
	}
	defer p.resume(p.excuse(true))
	values := make([]value.Value, r.Equal[len(r.Equal)-1].Column+1)
	for _, eq := range r.Equal {
		values[eq.Column] = eq.Value
	}
	return k.scanner.env(p, value.NewRow(values...)).Permits(k.plan.gate)
}

var noColumns = value.NewRow()

func (k *keyring) project(p *Pass, row value.Row) (value.Row, error) {
	switch {
	case k.plan.onlyPresence():
		return noColumns, nil
	case k.plan.output == nil:
		return p.keep(row), nil
	}
	return p.at(k.account.args, row).NewRow(k.plan.output)
}

// appendArgs appends the subplan's arguments for a key to an empty list.
func (k *keyring) appendArgs(args []value.Value, key value.Row) []value.Value {
	args = append(args, k.account.args...)
	for i, arg := range k.plan.args {
		args[arg] = key.Value(i)
	}
	return args
}

func (k *keyring) close() {
	k.tidy.close()
	k.scanner.close()
	k.removeKeyRoutes()
	k.account.release()
}
