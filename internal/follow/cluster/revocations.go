package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

// Revocations spread in two ways. The node that an operator tells passes the entry to its live peers, and waits for their
// disks. Each status also has the digest of its sender's list, and a node fetches any list that may have what it lacks.
const (
	revocationsFile = "revocations"
	// exchangeTimeout is how long a peer has to store an entry, or to send its list.
	exchangeTimeout = 3 * time.Second
	// keptDigests allows for the statuses that are on their way while entries come quickly.
	keptDigests = 256
)

type revocations struct {
	// writing is held while the list is written, and guards the digest of the one on disk.
	writing sync.Mutex
	stored  uint64

	mu sync.Mutex
	// covered has the digests of lists that have nothing new, the latest last.
	covered []uint64
	// fetching has the peers whose lists are being fetched.
	fetching map[string]bool
	// missed has those of them, and any that failed, whose news came while the node was not ready. It stays so meanwhile,
	// since it may have been away for the revocation. behind says whether there are any.
	missed map[string]bool
	behind atomic.Bool
}

func (r *revocations) cover(digest uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.covered, digest) {
		r.covered = append(r.covered[max(len(r.covered)-keptDigests, 0):], digest)
	}
}

func (c *Cluster) loadRevocations() error {
	r := &c.revocations
	r.fetching, r.missed = map[string]bool{}, map[string]bool{}
	entries, found, err := readNote[[]revocation.Entry](c, revocationsFile)
	if names, _ := c.dir.List(); !found && err == nil && slices.Contains(names, revocationsFile) {
		c.config.Logger.Error("the list of revocations on disk is damaged. Unless a peer has it, run fanlight revoke again for each", "dir", c.config.Dir)
	}
	c.config.Revocations.Merge(entries)
	r.stored = c.config.Revocations.List().Digest()
	return err
}

// mergeRevocations puts entries in force before it waits for the disk.
func (c *Cluster) mergeRevocations(entries []revocation.Entry) error {
	r, register := &c.revocations, c.config.Revocations
	r.cover(register.List().Digest())
	register.Merge(entries)
	r.writing.Lock()
	defer r.writing.Unlock()
	list := register.List()
	if list.Digest() == r.stored {
		return nil
	}
	err := context.Cause(c.ctx) // A node that has stopped has let go of its disk.
	if err == nil {
		err = c.writeNote(revocationsFile, list.Entries())
	}
	if err == nil {
		r.stored = list.Digest()
	}
	return err
}

// hearRevocations has a status passed on by receive. It needs c.mu.
func (c *Cluster) hearRevocations(status *member.Status, receive func()) {
	r := &c.revocations
	r.mu.Lock()
	defer r.mu.Unlock()
	digest := status.Revocations
	news := digest != 0 && digest != c.config.Revocations.List().Digest() && !slices.Contains(r.covered, digest)
	if !news {
		delete(r.missed, status.From)
	} else if !c.Ready() {
		r.missed[status.From] = true
		r.behind.Store(true) // The status may prove the tables fresh.
	}
	receive()
	c.forgetAbsentRevokers()
	if from := status.From; news && !r.fetching[from] && c.member.InTouch(from) {
		r.fetching[from] = true
		c.workers.Go(func() { c.fetchRevocations(from, digest) })
	}
}

// forgetAbsentRevokers keeps a node from waiting for a peer that has gone, or is of another cluster. It needs both locks.
func (c *Cluster) forgetAbsentRevokers() {
	r := &c.revocations
	for address := range r.missed {
		if !c.member.InTouch(address) {
			delete(r.missed, address)
		}
	}
	r.behind.Store(len(r.missed) > 0)
}

func (c *Cluster) tickRevocations() {
	c.revocations.mu.Lock()
	defer c.revocations.mu.Unlock()
	c.forgetAbsentRevokers()
}

// fetchRevocations leaves it to the peer's next status to try again, or to say that nothing is missing.
func (c *Cluster) fetchRevocations(from string, digest uint64) {
	r := &c.revocations
	entries, err := c.exchangeRevocations(c.ctx, from, nil)
	if err != nil {
		c.config.Logger.Debug("a peer did not send its revocations", "peer", from, "error", err)
	} else if err = c.mergeRevocations(entries); err != nil {
		c.fail(err)
	} else {
		r.cover(digest)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.fetching, from)
}

// exchangeRevocations has a peer store some entries. For none, it gives the peer's own.
func (c *Cluster) exchangeRevocations(ctx context.Context, address string, given []revocation.Entry) (entries []revocation.Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	question, _ := json.Marshal(given) // It holds only strings and times.
	answer, err := c.network.Open(ctx, address, peer.Request{Kind: peer.Revocations, Question: question}, func(int) {})
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(answer)
	if err == nil {
		err = json.Unmarshal(text, &entries)
	}
	return entries, err
}

func (c *Cluster) serveRevocations(question []byte, sender *peer.Sender) error {
	var given, own []revocation.Entry
	if err := json.Unmarshal(question, &given); err != nil {
		return fmt.Errorf("reading a peer's revocations: %w", err)
	}
	if given == nil {
		own = c.config.Revocations.List().Entries()
	} else if err := c.mergeRevocations(given); err != nil {
		return err
	}
	return json.NewEncoder(sender).Encode(own)
}

// Spread says which nodes have an entry.
type Spread struct {
	// Stored have it in force and on disk.
	Stored []string `json:"stored"`
	// Away are out of touch, and take it from a peer before they are ready again.
	Away []string `json:"away,omitempty"`
	// Failed are in touch and did not confirm it.
	Failed []string `json:"failed,omitempty"`
}

// Revoke puts an entry in force on this node and on all peers that can be reached.
func (c *Cluster) Revoke(ctx context.Context, entry revocation.Entry) Spread {
	entries, view := []revocation.Entry{entry}, c.Status()
	errs := make([]error, len(view.Peers))
	var asking sync.WaitGroup
	for i, p := range view.Peers {
		if p.Live {
			asking.Go(func() { _, errs[i] = c.exchangeRevocations(ctx, p.Address, entries) })
		}
	}
	var spread Spread
	if err := c.mergeRevocations(entries); err != nil {
		c.config.Logger.Error("a revocation cannot be stored", "error", err)
		spread.Failed = []string{view.Address}
	} else {
		spread.Stored = []string{view.Address}
	}
	asking.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, p := range view.Peers {
		switch {
		case p.Live && errs[i] == nil:
			spread.Stored = append(spread.Stored, p.Address)
		case p.Live && c.member.InTouch(p.Address):
			spread.Failed = append(spread.Failed, p.Address)
		default:
			spread.Away = append(spread.Away, p.Address)
		}
	}
	return spread
}
