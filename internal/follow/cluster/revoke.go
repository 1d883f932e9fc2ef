package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

const (
	// revokeTimeout allows for a takeover, or for a node that has just fallen silent.
	revokeTimeout = 5 * time.Second
	// leaseWait is how long a reader holds its answer for the lease to have the entry. It is then asked again.
	leaseWait = 500 * time.Millisecond
	// askAgainAfter follows a peer's failure.
	askAgainAfter = 100 * time.Millisecond
)

// Spread says where an entry of the revocations is.
type Spread = member.Spread

// Namer gives the names of the nodes that answer at some addresses.
type Namer func(ctx context.Context, addresses []string) map[string]string

// outcome is a node's answer to an entry that it has stored.
type outcome struct {
	// Entry is what the node has for the target now.
	Entry      revocation.Entry
	InDatabase bool

	from string
	err  error
}

// Revoke puts an operator's word in force on this node, on its peers and in the database. It gives the entry, and whether
// every node that can serve has it. If not, it spreads all the same.
func (c *Cluster) Revoke(ctx context.Context, word revocation.Entry, namer Namer) (revocation.Entry, Spread, bool) {
	ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
	defer cancel()
	for {
		entry := c.revocations.List().Next(word, time.Now())
		verdict, overruled := c.spread(ctx, word, entry, namer)
		if !overruled {
			return entry, verdict.Spread, verdict.Confirmed
		}
	}
}

// spread is overruled by a contrary word that this node had missed, from a clock that is ahead. So it is
// if the node drops its list as another cluster's.
func (c *Cluster) spread(ctx context.Context, word, entry revocation.Entry, namer Namer) (verdict member.Verdict, overruled bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, named, asked := make(chan outcome), make(chan map[string]string, 1), map[string]bool{}
	ask := func(address string) {
		asked[address] = true
		go func() {
			select {
			case outcomes <- c.pass(ctx, address, entry):
			case <-ctx.Done():
			}
		}()
	}
	ask(c.config.Advertise)
	go func() { named <- namer(ctx, c.Status().Unheard) }()
	var stored []string
	var names map[string]string
	for inDatabase := false; ; {
		inDatabase = inDatabase || c.revocations.InLease(entry)
		c.tell(func(m *member.Member, _ time.Duration) { verdict = m.Judge(stored, inDatabase, names) })
		if slices.Contains(stored, c.config.Advertise) && !c.revocations.List().Holds(entry) {
			return verdict, true
		}
		if verdict.Confirmed || ctx.Err() != nil || c.ctx.Err() != nil {
			return verdict, false
		}
		for _, address := range verdict.Ask {
			if !asked[address] {
				ask(address)
			}
		}
		select {
		case r := <-outcomes:
			if delete(asked, r.from); r.err != nil {
				break
			}
			if c.revocations.Merge([]revocation.Entry{r.Entry}); !r.Entry.Obeys(word) {
				return verdict, true
			}
			inDatabase = inDatabase || r.InDatabase
			if !slices.Contains(stored, r.from) {
				stored = append(stored, r.from)
			}
		case names = <-named:
		case <-time.After(informedPoll):
		}
	}
}

// pass has a node store an entry.
func (c *Cluster) pass(ctx context.Context, address string, entry revocation.Entry) outcome {
	r, entries := outcome{Entry: entry, from: address}, []revocation.Entry{entry}
	if address == c.config.Advertise {
		if r.err = c.mergeRevocations(entries); r.err != nil {
			c.config.Logger.Error("a revocation cannot be stored", "error", r.err)
		}
		return r
	}
	if c.exchange(ctx, address, peer.Request{Kind: peer.Revoke}, entry, &r) != nil {
		r.err = c.exchange(ctx, address, peer.Request{Kind: peer.Revocations}, entries, new([]revocation.Entry))
		if r.err == nil && !entry.Undone && strings.HasPrefix(entry.Claim, "/") {
			r.err = errors.New("an earlier release reads no JSON pointer")
		}
		_ = wait.Sleep(ctx, askAgainAfter)
	}
	return r
}

func (c *Cluster) serveRevoke(ctx context.Context, question []byte, sender *peer.Sender) error {
	var entry revocation.Entry
	if err := json.Unmarshal(question, &entry); err != nil {
		return fmt.Errorf("reading a peer's revocation: %w", err)
	}
	if err := c.mergeRevocations([]revocation.Entry{entry}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leaseWait)
	defer cancel()
	leads := false
	c.tell(func(m *member.Member, _ time.Duration) { leads = m.Leads() })
	for leads && !c.revocations.InLease(entry) {
		leads = wait.Sleep(ctx, informedPoll) == nil
	}
	own, _ := c.revocations.List().Find(entry.Target)
	return json.NewEncoder(sender).Encode(outcome{Entry: own, InDatabase: c.revocations.InLease(entry)})
}
