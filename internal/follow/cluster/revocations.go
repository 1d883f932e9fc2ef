package cluster

import (
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/follow/cluster/revoking"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

// Each status has the digest of its sender's list, and a node fetches any list that may have what it lacks. The reader
// also keeps its list in the lease. The member decides whom to believe, and when the list is current.
const (
	revocationsFile = "revocations"
	// disownedFile keeps another cluster's list, in case the operator meant it for this one.
	disownedFile = "foreign-revocations"
	// A fetch ends if nothing comes for fetchTimeout, or after longestFetch.
	fetchTimeout, longestFetch = 3 * time.Second, time.Minute
	// leaseBytesPerSecond bounds what a long list costs the database's log, since each change writes it whole.
	leaseBytesPerSecond = 2 << 20
	// keyRounds slows down guessing the secret from the lease, which any login can read.
	keyRounds    = 100_000
	informedPoll = 5 * time.Millisecond
)

type revocations struct {
	*revoking.Keeper
	seal     revoking.Seal
	informed atomic.Pointer[member.Informed]
	// changed wakes keepRevocationsInLease.
	changed chan struct{}
	// document is the control row's last. Only one call is under way at a time.
	document string
	// fetching has the peers whose lists are being fetched. It needs the Cluster's mu.
	fetching map[string]bool
	disowned atomic.Pointer[revocation.List]

	// writing is held while the list is written, and guards the digest of the one on disk.
	writing sync.Mutex
	stored  uint64
}

func (c *Cluster) loadRevocations() error {
	r := &c.revocations
	for _, secret := range []string{c.config.Secret, c.config.AlternateSecret} {
		if secret == "" {
			continue
		}
		key, err := pbkdf2.Key(sha256.New, secret, []byte("fanlight-revocations"), keyRounds, sha256.Size)
		if err != nil {
			return err
		}
		r.seal = append(r.seal, key)
	}
	r.Keeper, r.fetching, r.changed = revoking.New(c.config.Revocations, r.seal), map[string]bool{}, make(chan struct{}, 1)
	c.config.Revocations.DoubtUnless(c.isSureOfRevocations)
	entries, found, err := readNote[[]revocation.Entry](c, revocationsFile)
	if names, _ := c.dir.List(); !found && err == nil && slices.Contains(names, revocationsFile) {
		c.config.Logger.Warn("the list of revocations on disk is damaged, and will be replaced", "dir", c.config.Dir)
	}
	r.Merge(entries)
	r.stored = r.List().Digest()
	return err
}

func (c *Cluster) storeRevocations() error {
	r := &c.revocations
	r.writing.Lock()
	defer r.writing.Unlock()
	list := r.List()
	if disowned := r.disowned.Swap(nil); disowned != nil {
		if err := c.writeNote(disownedFile, disowned.Entries()); err != nil {
			return err
		}
	}
	if list.Digest() == r.stored {
		return nil
	}
	queue.Signal(r.changed)
	err := c.writeNote(revocationsFile, list.Entries())
	if err == nil {
		r.stored = list.Digest()
	}
	return err
}

// mergeRevocations puts entries in force before it waits for the disk.
func (c *Cluster) mergeRevocations(entries []revocation.Entry) error {
	c.revocations.Merge(entries)
	if err := context.Cause(c.ctx); err != nil { // A node that has stopped has let go of its disk.
		return err
	}
	return c.storeRevocations()
}

func (c *Cluster) disownRevocations() {
	r := &c.revocations
	if list := r.List(); list.Digest() != 0 && c.notes.hasAny {
		r.disowned.Store(list)
	}
	r.Disown()
}

func (h host) Inform(informed member.Informed) { h.revocations.informed.Store(&informed) }

// isInformed reports whether the node has all revocations, but for any whose command is still waiting for it.
func (c *Cluster) isInformed() bool {
	informed := c.revocations.informed.Load()
	return informed != nil && time.Since(c.started)-informed.AsOf < member.InformedFor
}

func (c *Cluster) isSureOfRevocations() bool {
	informed := c.revocations.informed.Load()
	return informed != nil && time.Since(c.started)-max(informed.AsOf, informed.AgreedAt) < member.InformedFor
}

// awaitRevocations keeps a node that was paused or cut off from sending its users what was committed after they were revoked.
func (c *Cluster) awaitRevocations(ctx context.Context, position lsn.Position) error {
	for c.served.Load() && !c.isInformed() {
		if informed := c.revocations.informed.Load(); informed != nil && position <= informed.Through {
			break
		}
		if err := wait.Sleep(ctx, informedPoll); err != nil {
			return err
		}
	}
	return nil
}

var errLacksRevocations = errors.New("it has revocations that this node lacks, sealed with another cluster secret: " +
	"give that one as --alternate-cluster-secret, or drop them by running fanlight setup with --undo and then again")

// readRevocationsIn fails for a node that would serve revoked tokens, which so neither takes the lease nor counts as informed.
// One that is starting stops.
func (c *Cluster) readRevocationsIn(document string, database uint64) error {
	r := &c.revocations
	r.SetDatabase(database)
	if document != r.document {
		r.document = document
		if err := r.Read(member.RevokedIn(document)); err != nil {
			c.config.Logger.Warn("the list of revocations in the database cannot be read", "error", err)
		}
		queue.Signal(r.changed)
	}
	if memory := c.notes.memory.Load(); r.Lacks(func() bool { return memory.History != 0 && r.seal.HasMark(memory.Secret) }) {
		return errLacksRevocations
	}
	return nil
}

// keepRevocationsInLease runs until the node stops.
func (c *Cluster) keepRevocationsInLease() {
	r := &c.revocations
	for last := ""; c.ctx.Err() == nil; {
		select {
		case <-r.changed:
		case <-time.After(notesEvery):
		case <-c.ctx.Done():
		}
		leads := false
		if c.tell(func(m *member.Member, _ time.Duration) { leads = m.Leads() }); !leads || !c.notes.settled.Load() {
			continue
		}
		read, wanted := r.Offer()
		if wanted == read {
			continue
		}
		c.tell(func(m *member.Member, _ time.Duration) { m.KeepRevoked(read, wanted) })
		if wanted != last {
			last = wanted
			_ = wait.Sleep(c.ctx, time.Duration(len(wanted))*time.Second/leaseBytesPerSecond)
		}
	}
}

// Covers leaves it to the peer's next status to try again.
func (h host) Covers(from string, incarnation, digest uint64) bool {
	r := &h.revocations
	covered, era := r.Covers(digest)
	if covered || r.fetching[from] {
		return covered
	}
	r.fetching[from] = true
	h.workers.Go(func() {
		defer h.tell(func(*member.Member, time.Duration) { delete(r.fetching, from) })
		var entries []revocation.Entry
		if err := h.exchange(h.ctx, from, peer.Request{Kind: peer.Revocations, For: incarnation}, nil, &entries); err != nil {
			h.config.Logger.Debug("a peer did not send its revocations", "peer", from, "error", err)
			return
		}
		r.Fetched(era, digest, entries)
	})
	return false
}

// exchange sends a peer a question as JSON, and reads its answer.
func (c *Cluster) exchange(ctx context.Context, address string, request peer.Request, question, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, longestFetch)
	defer cancel()
	silence := time.AfterFunc(fetchTimeout, cancel)
	defer silence.Stop()
	request.Question, _ = json.Marshal(question) // It holds only strings and times.
	reply, err := c.network.Open(ctx, address, request, func(int) { silence.Reset(fetchTimeout) })
	if err != nil {
		return err
	}
	text, err := io.ReadAll(reply)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

// serveRevocations sends the list, or stores the entries of an earlier release's command.
func (c *Cluster) serveRevocations(question []byte, sender *peer.Sender) error {
	var given, own []revocation.Entry
	if err := json.Unmarshal(question, &given); err != nil {
		return fmt.Errorf("reading a peer's revocations: %w", err)
	}
	if given == nil {
		own = c.revocations.List().Entries()
	} else if err := c.mergeRevocations(given); err != nil {
		return err
	}
	return json.NewEncoder(sender).Encode(own)
}
