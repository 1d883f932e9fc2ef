package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/revoking"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

const (
	leastFormat = 5
	// foreignOptions is later than any of the cluster's own, and foreignClaim is in no revocation of its own.
	foreignOptions = 1 << 40
	foreignClaim   = "foreign"
)

// notes are what a machine keeps beside its replica. The setup's options are only a number.
type notes struct {
	memory      *member.Memory
	secret      string
	options     int64
	revocations []revocation.Entry
	// earlier makes its nodes say that they are of an earlier release.
	earlier bool
}

// noting is a node's side of them.
type noting struct {
	keeper     *revoking.Keeper
	informed   member.Informed
	memory     *member.Memory
	hasSettled bool
	options    int64
	document   string
	fetching   []string
}

func sealOf(secret string) revoking.Seal { return revoking.Seal{[]byte(cmp.Or(secret, "first"))} }

func (n *node) loadNotes() (_ *member.Memory, otherSecret bool) {
	m := n.machine
	n.keeper, n.informed = revoking.New(new(revocation.Register), sealOf(m.secret)), member.Informed{AsOf: -time.Hour, AgreedAt: -time.Hour}
	n.keeper.Merge(m.notes.revocations)
	if n.hasSettled = m.notes.memory == nil; n.hasSettled {
		m.notes.memory, m.notes.secret = new(member.Memory), m.secret
		return nil, false
	}
	return m.notes.memory, m.notes.secret != m.secret
}

// keepNotes runs at each tick.
func (n *node) keepNotes() {
	m := n.machine
	if n.dead {
		return
	}
	n.storeRevocations()
	if n.hasSettled {
		m.notes.options = n.options
	}
	if n.memory != nil {
		m.notes.memory, m.notes.secret = n.memory, m.secret
	}
	if n.hasSettled && n.member.Leads() {
		if read, wanted := n.keeper.Offer(); read != wanted {
			n.member.KeepRevoked(read, wanted)
		}
	}
}

func (n *node) storeRevocations() {
	if list := n.keeper.List(); list.Digest() != 0 || n.machine.notes.revocations != nil {
		n.machine.notes.revocations = list.Entries()
	}
}

func (n *node) addNotes(status *member.Status) {
	if !n.machine.notes.earlier {
		status.Format = leastFormat
	}
	if !status.Withheld {
		status.OptionsNumber, status.Revocations = n.options, n.keeper.List().Digest()
	}
}

func (n *node) readLease(document string) {
	if document != n.document {
		n.document = document
		_ = n.keeper.Read(member.RevokedIn(document)) // The secret may have changed.
	}
}

func (n *node) Settle(own bool) {
	n.hasSettled = true
	if own {
		n.options = n.machine.notes.options
	} else {
		n.keeper.Disown()
	}
	n.checkOwnNotes()
}

func (n *node) Remember(memory member.Memory) { n.memory = &memory }

func (n *node) LearnOptions(status member.Status) bool {
	n.options = max(n.options, status.OptionsNumber)
	n.checkOwnNotes()
	return false
}

func (n *node) Covers(from string, incarnation, digest uint64) bool {
	covered, era := n.keeper.Covers(digest)
	if covered || slices.Contains(n.fetching, from) {
		return covered
	}
	n.fetching = append(n.fetching, from)
	var entries []revocation.Entry
	serve := func(peer *node) {
		if peer.member.Incarnation() == incarnation {
			entries = peer.keeper.List().Entries()
		}
	}
	n.exchange(from, serve, func(answered bool) {
		n.fetching = slices.DeleteFunc(n.fetching, func(address string) bool { return address == from })
		if answered && entries != nil {
			n.keeper.Fetched(era, digest, entries)
			n.checkOwnNotes()
		}
	})
	return false
}

// exchange has a peer do something, and then calls done, after three seconds at most.
func (n *node) exchange(address string, serve func(peer *node), done func(answered bool)) {
	w, peer, ended := n.w, n.w.machine(address).node, false
	end := func(answered bool) {
		if !ended {
			ended = true
			done(answered)
		}
	}
	if peer.dead {
		w.after(100*ms, n.process, func() { end(false) })
		return
	}
	w.after(3*second, n.process, func() { end(false) })
	w.transmit(n.place, peer.process, func() {
		serve(peer)
		w.transmit(peer.place, n.process, func() { end(true) })
	})
}

func (n *node) Inform(informed member.Informed) {
	if informed != n.informed {
		n.informed = informed
		n.checkInformed()
	}
}

// checkOwnNotes: nothing from another cluster's disk outlasts the verdict on it, or reaches another node.
func (n *node) checkOwnNotes() {
	_, found := n.keeper.List().Find(revocation.Target{Claim: foreignClaim})
	if n.hasSettled && !n.machine.stranger && (found || n.options == foreignOptions) {
		n.w.violate("%s has taken another cluster's notes", n.machine.address)
	}
}
