// Package revoking keeps a node's revocations in step with its peers' and with the lease's. It does no I/O.
package revoking

import (
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

// keptDigests allows for the statuses that are on their way while entries come quickly.
const keptDigests = 256

// Keeper merges what a node hears into its Register. It may be used from any goroutine.
type Keeper struct {
	register *revocation.Register
	seal     Seal

	// changing is held during a change, which closes connections and so may take a moment.
	changing sync.Mutex

	mu sync.Mutex
	// era rises when the list is disowned.
	era Era
	// covered has the digests of lists that have nothing new, the latest last.
	covered []uint64
	// leased is what the lease was last seen to have, and offered what this node last had for it.
	leased, offered sealedList
	database        uint64
}

type sealedList struct {
	text string
	list *revocation.List
	// of is the digest of the whole list, of which a text may have only a part.
	of uint64
	// unopened is set for a text whose entries are not known.
	unopened bool
}

// Era tells a fetch that began before Disown from a later one.
type Era uint64

// New gives the keeper of a register.
func New(register *revocation.Register, seal Seal) *Keeper {
	return &Keeper{register: register, seal: seal, leased: sealedList{list: new(revocation.List)}}
}

// List gives the current list.
func (k *Keeper) List() *revocation.List { return k.register.List() }

// Merge puts entries in force.
func (k *Keeper) Merge(entries []revocation.Entry) {
	k.changing.Lock()
	defer k.changing.Unlock()
	k.merge(entries)
}

func (k *Keeper) merge(entries []revocation.Entry) {
	k.cover(k.List().Digest())
	k.register.Merge(entries)
}

func (k *Keeper) cover(digest uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Contains(k.covered, digest) {
		k.covered = append(k.covered[max(len(k.covered)-keptDigests, 0):], digest)
	}
}

// Covers reports whether a list has nothing new. If it may have, the era is for Fetched.
func (k *Keeper) Covers(digest uint64) (bool, Era) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return digest == 0 || digest == k.List().Digest() || slices.Contains(k.covered, digest), k.era
}

// Fetched takes a peer's list, which was asked for after it had a digest.
func (k *Keeper) Fetched(era Era, digest uint64, entries []revocation.Entry) {
	k.changing.Lock()
	defer k.changing.Unlock()
	if _, present := k.Covers(digest); era == present {
		k.merge(entries)
		k.cover(digest)
	}
}

// Disown drops all but the lease's entries, and gives the list as it was.
func (k *Keeper) Disown() *revocation.List {
	k.changing.Lock()
	defer k.changing.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.era, k.covered = k.era+1, nil
	return k.register.Narrow(k.leased.list)
}

// Read takes the sealed list of the lease. One that cannot be opened counts as empty, and gives an error once.
func (k *Keeper) Read(text string) (err error) {
	k.mu.Lock()
	leased, read := k.leased, k.offered
	k.mu.Unlock()
	if text == leased.text {
		return nil
	}
	// The reader's heartbeats wait for this, so its own list must not wait for a change that is closing connections.
	if text != read.text || text == "" {
		var entries []revocation.Entry
		entries, err = k.seal.open(text)
		read = sealedList{text: text, unopened: err != nil}
		read.list, _ = new(revocation.List).With(entries)
		k.changing.Lock()
		defer k.changing.Unlock()
		k.merge(entries)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.leased = read
	return err
}

// SetDatabase names the database whose lease is read, for as long as its server runs.
func (k *Keeper) SetDatabase(database uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.database = database
}

// Lacks reports whether the lease has a list that cannot be opened, and whose last change this node has missed.
// One that a dump or a clone has brought along does not count, since it is another cluster's.
//
// A later change stands in for that one only on a node that has served under its present secret, as after a restore.
// Any other may just have been given a new entry.
func (k *Keeper) Lacks(hasServed func() bool) bool {
	k.mu.Lock()
	leased, database := k.leased, k.database
	k.mu.Unlock()
	l := labelOf(leased.text)
	return leased.unopened && l.database == database && database != 0 &&
		!slices.ContainsFunc(k.List().Entries(), func(e revocation.Entry) bool {
			return e.At.UnixNano() == l.lastChange || e.At.UnixNano() > l.lastChange && hasServed()
		})
}

// InLease reports whether the lease was last seen with an entry.
func (k *Keeper) InLease(entry revocation.Entry) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.leased.list.Holds(entry)
}

// Offer gives the lease's text as it was last read, and one with all of this node's entries. They are equal if nothing is due.
// It is for one goroutine at a time.
func (k *Keeper) Offer() (read, wanted string) {
	k.mu.Lock()
	leased, offered, list, database := k.leased, k.offered, k.List(), k.database
	k.mu.Unlock()
	if list.Digest() == 0 {
		return leased.text, leased.text
	}
	if offered.of != list.Digest() || labelOf(offered.text).database != database {
		offered = k.seal.close(list, database)
		k.mu.Lock()
		defer k.mu.Unlock()
		k.offered = offered
	}
	return leased.text, offered.text
}
