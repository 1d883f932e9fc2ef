package simulation

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/entry"
)

const (
	connectionLimit = 8
	copyConnections = 4
)

var (
	errDown    = fmt.Errorf("connection refused: %w", member.ErrAbsent)
	errBusy    = errors.New("too many connections")
	errTimeout = errors.New("timed out")
	errClosed  = errors.New("connection closed")
)

// commit is the truth about one transaction. Restores make the commits a tree.
type commit struct {
	entry.Entry
	state
	parent *commit
	madeAt time.Duration
}

// at returns the last ancestor at or before a position.
func (c *commit) at(position lsn.Position) *commit {
	for c != nil && c.Position > position {
		c = c.parent
	}
	return c
}

// after returns the first commit past a position on the way to this one, or nil.
func (c *commit) after(position lsn.Position) (first *commit) {
	for ; c != nil && c.Position > position; c = c.parent {
		first = c
	}
	return first
}

// database is what the primary has on disk.
type database struct {
	log []*commit
	row member.Row
	// slots maps each generation to its confirmed position.
	slots map[uint64]lsn.Position
}

func (d database) backup() database {
	return database{slices.Clone(d.log), d.row, maps.Clone(d.slots)}
}

func (d database) head() *commit { return d.log[len(d.log)-1] }

// session is some connections of one node.
type session struct {
	node        *node
	connections int
	expires     time.Duration
	// end tells the node that the session was ended.
	end func()
}

type primary struct {
	*process
	database
	w *world
	// name changes at each restart.
	name member.Database
	// company is the last roster of several nodes.
	company []string
	// The lease has had one holder, and no pause that would have freed it, from beatingSince to beatAt.
	beatingSince, beatAt time.Duration
	// beats has when the heartbeats of the last second were committed.
	beats []time.Duration
	// savedSlots is where the slots go back to in a crash.
	savedSlots map[uint64]lsn.Position
	// byMicros finds any commit that was ever made.
	byMicros map[int64]*commit
	sessions []*session
	waiters  []func()
	// decodingUntil holds the stream back, as a large transaction does.
	decodingUntil time.Duration
	// demand is the most connections that were ever asked for at once.
	demand int
	copies int
	// copyTakes is added to each first copy.
	copyTakes time.Duration
	// beforeCopy, if set, checks a node that begins a first copy.
	beforeCopy func(*node)
}

func newPrimary(w *world, place int) *primary {
	p := &primary{w: w, name: 1, process: &process{place: place}, byMicros: map[int64]*commit{}, savedSlots: map[uint64]lsn.Position{}}
	p.log = []*commit{firstCommit(1000, "first")}
	p.slots = map[uint64]lsn.Position{}
	w.every(func() time.Duration { return w.between(ms, 80*ms) }, nil, func() {
		if !p.dead && p.pauses == 0 {
			p.write()
		}
	})
	w.every(func() time.Duration { return w.between(second, 10*second) }, nil, func() { p.savedSlots = maps.Clone(p.slots) })
	return p
}

// firstCommit is a database with no past.
func firstCommit(position lsn.Position, policy string) *commit {
	c := &commit{Entry: entry.Entry{Position: position}}
	c.migrate(policy)
	return c
}

// commit gives every transaction the same size, so that a restored primary reuses positions exactly.
func (p *primary) commit(beat entry.Beat) *commit {
	parent := p.head()
	c := &commit{parent: parent, madeAt: p.w.now, state: parent.state}
	c.Entry = entry.Entry{Position: parent.Position + 8, CommitMicros: max(parent.CommitMicros, p.w.now.Microseconds()) + 1, Beat: beat}
	for p.byMicros[c.CommitMicros] != nil {
		c.CommitMicros++
	}
	p.log, p.byMicros[c.CommitMicros] = append(p.log, c), c
	for _, wake := range p.waiters {
		p.w.after(p.w.delay(), p.process, wake)
	}
	p.waiters = nil
	return c
}

func (p *primary) write() {
	c := p.commit(entry.Beat{})
	if p.w.doubts {
		p.followFromOutside(c)
	} else if p.w.rng.IntN(300) == 0 {
		c.inverted = !c.inverted
		c.migrate("since " + c.Position.String())
		c.Ops = append(c.Ops, entry.Op{Kind: entry.SetCatalog, Catalog: c.catalog})
	}
	if user := p.w.rng.IntN(10 * users); user < users {
		c.teamOf[user] = (c.teamOf[user] + 1) % teams
		c.Ops = append(c.Ops, entry.Op{Kind: entry.Update, Table: memberTable, New: c.member(user)})
	}
	for range 1 + p.w.rng.IntN(3) {
		id := p.w.rng.IntN(items)
		c.values[id] = p.w.rng.Int64N(1 << 50)
		c.Ops = append(c.Ops, entry.Op{Kind: entry.Update, Table: itemTable, New: c.item(id)})
	}
}

// connect enforces the limit on the engine's role.
func (p *primary) connect(s *session) error {
	p.sessions = slices.DeleteFunc(p.sessions, func(other *session) bool { return other == s || other.expires <= p.w.now })
	total := s.connections
	for _, other := range p.sessions {
		total += other.connections
	}
	p.demand = max(p.demand, total)
	if total > connectionLimit {
		return errBusy
	}
	p.sessions = append(p.sessions, s)
	return nil
}

// disconnect ends the sessions that pass a test.
func (p *primary) disconnect(test func(*session) bool) {
	for _, s := range p.sessions {
		if s.expires > p.w.now && test(s) {
			s.expires = 0
			s.end()
		}
	}
}

// executeFor gives a stranger a row that stands still, and that it cannot change.
func (p *primary) executeFor(n *node, call member.Call) (member.Row, error) {
	if !n.machine.stranger {
		defer p.w.noteLease()
		return p.execute(call)
	}
	if call.Kind != member.Visit && call.Kind != member.Read {
		return member.Row{}, member.ErrConflict
	}
	return member.Row{Document: p.row.Document, Database: ^p.name}, nil
}

func (p *primary) execute(call member.Call) (member.Row, error) {
	switch call.Kind {
	case member.Swap, member.Seize:
		if p.row.Version != call.Old.Version || call.Kind == member.Seize && p.row.Beat.Number != call.Old.Beat.Number {
			return member.Row{}, member.ErrConflict
		}
		p.row.Version++
		p.row.Document = call.Document
		if call.Kind == member.Seize {
			p.row.Beat, p.beatingSince = call.Beat, p.w.now
		}
		if roster := rosterIn(call.Document); len(roster) > 1 {
			p.company = roster
		}
		p.commit(entry.Beat{})
	case member.Heartbeat:
		if p.row.Beat.Term != call.Beat.Term {
			return member.Row{}, member.ErrConflict
		}
		if p.w.now-p.beatAt > 2*second {
			p.beatingSince = p.w.now
		}
		p.row.Beat, p.beatAt = call.Beat, p.w.now
		p.commit(call.Beat)
		p.checkBeatRate()
	case member.EarlyBeat: // As on PostgreSQL, it commits even after its term.
		p.commit(call.Beat)
		p.checkBeatRate()
		return member.Row{}, nil
	}
	row := p.row
	row.Database = p.name
	return row, nil
}

func rosterIn(document string) []string {
	var lease struct{ Roster []string }
	_ = json.Unmarshal([]byte(document), &lease) // A call without a document names nobody.
	return lease.Roster
}

// crash loses the latest confirmations, as PostgreSQL does, but no commit.
func (p *primary) crash() {
	p.disconnect(func(*session) bool { return true })
	p.dead, p.waiters = true, nil
	for generation, confirmed := range p.slots {
		if saved, found := p.savedSlots[generation]; found {
			p.slots[generation] = min(confirmed, saved)
		}
	}
}

func (p *primary) restart() { p.process, p.name = &process{place: p.place}, p.name+1 }
