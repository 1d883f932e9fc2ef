package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

const leaseFormat = 3

// UpgradeSteps ends the messages about nodes of another release.
const UpgradeSteps = "Releases cannot be mixed: stop all nodes, run the new fanlight setup, and start the new nodes, as the changelog says"

// lease is the document in the control row.
type lease struct {
	Format int    `json:"format"`
	Holder string `json:"holder"`
	// Generation counts the histories, and names the slot.
	History    lsn.History `json:"history"`
	Generation uint64      `json:"generation"`
	// Roster lists the nodes whose disks count toward confirming the slot, sorted. It is empty until
	// the history's first copy has spread.
	Roster []string `json:"roster"`
	// Earlier lists the nodes that may run an earlier release, also once they have left the roster. A reader
	// of such a release drops it, and all that follows.
	Earlier []string `json:"earlier"`
	Origin  Origin   `json:"origin,omitzero"`
	// Revoked is the list of revocations, as the Host has sealed it.
	Revoked string `json:"revoked,omitempty"`
}

// parsedLease spares the parsing of a long document at each heartbeat.
type parsedLease struct {
	document string
	lease    lease
}

func (p *parsedLease) parse(document string) (l lease, err error) {
	if document != "" && document == p.document {
		return p.lease, nil
	}
	if l, err = parseLease(document); err == nil {
		*p = parsedLease{document, l}
	}
	return l, err
}

func parseLease(document string) (lease, error) {
	l := lease{Format: leaseFormat}
	if document == "" {
		return l, nil
	}
	if err := json.Unmarshal([]byte(document), &l); err != nil {
		return l, fmt.Errorf("reading the document in fanlight.control: %w", err)
	}
	if l.Format < 1 || l.Format > leaseFormat {
		return l, fmt.Errorf("fanlight.control has format %d and this release reads %d, so run the release that wrote it", l.Format, leaseFormat)
	}
	return l, nil
}

func (l lease) document() string {
	document, _ := json.Marshal(l) // Strings and numbers cannot fail.
	return string(document)
}

// call is the statement that is under way.
type call struct {
	Call
	// askedAt is in awake time, and begunAt in real time.
	askedAt, begunAt time.Duration
	// The node's log then ended at head.
	history lsn.History
	head    lsn.Position
}

func (m *Member) ask(c Call) {
	m.candidacy.call = &call{c, m.awake, m.now, m.history, m.head.Position}
	m.host.Call(c)
}

// Answered takes the row that the last Call left.
func (m *Member) Answered(now time.Duration, row Row) {
	m.now = now
	s := &m.candidacy
	asked := s.call
	s.roundTrip = now - asked.begunAt
	if asked.Kind == EarlyBeat {
		s.call = nil
		m.act()
		return
	}
	if s.failures > 1 {
		m.logger.Info("the database answers again")
	}
	s.call, s.failures, s.hangs, s.refused = nil, 0, 0, false
	m.noteDistance(row.Distance)
	s.watchedFrom, row.Distance, row.WatchedFrom = row.WatchedFrom, 0, 0
	if m.learnDatabase(row.Database, asked.begunAt); asked.Kind == Visit {
		s.polledAt, s.visitedAt = longAgo, m.awake // It takes its place in the other line.
		m.act()
		return
	}
	s.reached, s.keepUntil = true, m.awake+keepFor
	l, err := m.parsed.parse(row.Document)
	if err != nil {
		m.host.Stop(err)
		return
	}
	if l.Format == leaseFormat {
		m.learnHistory(l.History, asked.begunAt)
		m.readLease(l, asked)
	}
	switch {
	case m.leaving:
	case asked.Kind == Seize:
		s.seizeFailed, s.refusal = false, nil
		m.takeOffice(row, l)
	case m.reader != nil:
		m.renewed(row, l)
	case asked.Kind == Read:
		m.consider(row, l, asked)
	case asked.Kind == Swap && m.orphan():
		m.seize(row, l)
	}
	m.act()
}

// Failed reports that the last Call failed. Unless that is ErrConflict, it may have taken effect.
func (m *Member) Failed(now time.Duration, err error) {
	m.now = now
	s := &m.candidacy
	asked := s.call
	s.call = nil
	if !errors.Is(err, ErrAbsent) {
		s.keepUntil = m.awake + keepFor
	}
	if errors.Is(err, ErrConflict) {
		if asked.Kind == Heartbeat || asked.Kind == EarlyBeat {
			m.resign("another node took the lease")
		}
		m.act()
		return
	}
	if m.awake-asked.askedAt > slowCall {
		s.hangs++
	}
	s.failure, s.failedAt = err, m.awake
	// One failure means little, because a new reader ends everyone else's connections.
	switch s.failures++; s.failures {
	case 1:
	case 2:
		m.logger.Warn("cannot use the database, and will keep trying", "error", err)
		fallthrough
	default:
		s.unfitUntil = m.awake + unfitFor
	}
	if s.failures == 1 || !errors.Is(err, ErrAbsent) {
		s.absentSince = m.awake
	}
	if errors.Is(err, ErrRefused) {
		s.refused, s.refusal = true, err
	}
	if m.hopeless(err) {
		m.host.Stop(fmt.Errorf("cannot use the database: %w", err))
	} else if asked.Kind == Seize {
		m.seizeFailed(err)
	}
}

// seizeFailed is for what the count of failures hides, since a Read succeeds before each Seize.
// The setup of an earlier release does that.
func (m *Member) seizeFailed(err error) {
	if errors.Is(err, ErrRefused) && m.current == 0 && m.history == 0 && !m.hadData {
		m.host.Stop(fmt.Errorf("cannot take the lease: %w", err))
	} else if m.candidacy.seizeFailed {
		m.complain("cannot take the lease, and will keep trying", "error", err)
	}
	m.candidacy.seizeFailed = true
}

// hopeless tells a mistake in the set-up, which should stop the node, from an outage or a slow database.
func (m *Member) hopeless(err error) bool {
	s := &m.candidacy
	if s.reached || m.current != 0 {
		return false
	}
	company := m.awake-s.companyAt < silentAfter || len(m.livePeers(func(p *peer) bool { return p.History != 0 || p.Leading })) > 0
	firstStart := m.history == 0 && !m.hadData && !company
	return errors.Is(err, ErrRefused) || firstStart && m.awake-s.absentSince >= firstContact
}
