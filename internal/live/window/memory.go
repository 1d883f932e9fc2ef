package window

import (
	"github.com/fanlight/fanlight/internal/live/ledger"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Memory is counted twice over. A user is charged for the rows that its queries use, as if nothing
// were shared, and never for what a policy needs. So its verdict follows from what it may see. The
// node counts what is really held: see package ledger.

// Roughly what things take, besides their rows and keys.
const (
	rowOverheadBytes = 32
	windowBytes      = 768
	operatorBytes    = 160
	sourceBytes      = 800
	cellBytes        = 576
	keyringBytes     = 896
	keyBytes         = 16
	keyedGroupBytes  = 160
	alarmBytes       = 384
	bareCellBytes    = 288
	sleeperBytes     = 128
	tracerBytes      = 512
	traceBytes       = 80
	routeBytes       = 96
	dependentBytes   = 192
	accumulatorBytes = 64
)

func rowBytes(row value.Row) int { return len(row) + rowOverheadBytes }

// rowsAdded is how many more rows there are after a change, and growth is how many more bytes.
func rowsAdded(c change) int { return min(len(c.New), 1) - min(len(c.Old), 1) }

func growth(c change) int { return len(c.New) - len(c.Old) + rowOverheadBytes*rowsAdded(c) }

// host is what the operators of one cell, window or source have in common.
type host struct {
	set    *Set
	parent parent
	args   []value.Value
	// payer is the window that is charged for what the host holds, if any is.
	payer          *Window
	bytes, charged int
}

// parent is what an operator's rows go to in the end.
type parent interface {
	markDirty()
}

// resize accounts for memory that the host's operators have taken or, if it is negative, freed.
func (h *host) resize(bytes int) {
	h.bytes += bytes
	h.set.bytes += bytes
	h.charge(bytes)
}

// resizeUncharged is resize for what hidden rows may have caused, which the user is not charged for.
func (h *host) resizeUncharged(bytes int) {
	h.bytes += bytes
	h.set.bytes += bytes
}

// charge is resize for rows that something else holds.
func (h *host) charge(bytes int) {
	if h.payer != nil {
		h.charged += bytes
		h.payer.heldBytes += bytes
		h.set.heldBytes += bytes
	}
}

// track accounts for changes to rows that an operator holds.
func (h *host) track(changes []change) {
	bytes := 0
	for _, c := range changes {
		bytes += growth(c)
	}
	h.resize(bytes)
}

func (h *host) release() {
	h.set.bytes -= h.bytes
	h.charge(-h.charged)
	h.bytes = 0
}

// publish brings the node's count up to date, and reports whether it grew.
func (set *Set) publish() (grew bool) { return set.config.Counts.Memory.Hold(&set.account, set.bytes) }

// IsRefusal reports whether an error is no verdict on the query, which should be tried again later.
func IsRefusal(err error) bool {
	return err != nil && sqlerr.From(err).Code == sqlerr.InsufficientResources
}

// checkNode fails work that the node has no room for.
func (p *Pass) checkNode() error {
	set := p.set
	demand := ledger.Demand{Bytes: set.bytes, Starts: p.kind == starting, Grows: set.bytes > p.bytesBefore}
	return set.config.Counts.Memory.Check(&set.account, demand, int64(set.config.NodeBytes))
}
