package member

import (
	"slices"
	"time"
)

// A restored or cloned database has the original's lease, which leads its nodes to the original's. They
// may well have the same secret. So a node takes nothing from a peer, and gives it nothing, until each has
// been to its own URL and both have found the same database there.
//
// That is needed once for each pair of processes. When their server restarts or a standby is promoted,
// the reader finds the new name, and the others take its word. So no crowd of them connects just then.

// Database names a database, for as long as its server runs. Zero is none.
type Database uint64

// admit gives what counts of a peer's status: all of it if the peer is kin, and otherwise its place in line.
func (m *Member) admit(p *peer, status Status) Status {
	p.kin = p.kin && status.Incarnation == p.Incarnation || m.database != 0 && status.Database == m.database
	// A peer that has no reader may merely be behind on the name.
	p.foreign = !p.kin && m.database != 0 && status.Database != 0 && !status.Orphan && (status.Term == 0 || status.Leading)
	p.leads, p.hearsReader = status.Leading, status.Leading || !status.Orphan && status.Term == 0
	p.mate = m.isMate(p, status)
	if p.kin {
		return status
	}
	if status.History != 0 || status.Leading {
		m.candidacy.companyAt = m.awake
	}
	masked := Status{
		From: status.From, Incarnation: status.Incarnation, Stamp: status.Stamp, For: status.For, Echo: status.Echo,
		Database: status.Database, Polling: status.Polling, Guest: status.Guest, Unfit: status.Unfit, Hangs: status.Hangs, Leaving: status.Leaving,
		Unsettled: status.Unsettled, Withheld: status.Withheld,
	}
	if p.mate {
		masked.Revocations, masked.Roster = status.Revocations, status.Roster
	}
	if m.database == 0 || status.Database == 0 {
		masked.Peers = status.Peers
	} else if p.foreign && slices.Contains(m.join, p.address) && m.awake-p.metAt > redialAfter {
		m.complain("a node in --join follows another database than this node's --db, and is ignored", "peer", p.address)
	}
	return masked
}

func (m *Member) learnDatabase(database Database, asOf time.Duration) {
	if asOf > m.databaseAt && database != m.database {
		m.database = database
		m.announceSoon()
	}
	m.databaseAt = max(m.databaseAt, asOf)
}

// visit finds out which database this node's URL leads to. Nodes that start together take turns, so
// that they leave the reader its connections. A node whose login was refused tries again now and then.
func (m *Member) visit() {
	s := &m.candidacy
	again := (s.refused || m.needsMeasure()) && m.awake-s.polledAt >= complainEvery
	if s.call == nil && (again || m.database == 0 && m.awake-s.polledAt >= beatEvery && m.firstInLine()) && m.hasRoom() {
		m.putOffMeasure() // Also if it fails, or a node without a route to the database would keep its place for good.
		m.poll(Visit)
	}
}
