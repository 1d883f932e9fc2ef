package revoking

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

func keeperWith(secrets ...string) *Keeper {
	var seal Seal
	for _, secret := range secrets {
		seal = append(seal, []byte(secret))
	}
	return New(new(revocation.Register), seal)
}

func entryOf(value string, second int64) revocation.Entry {
	return revocation.Entry{Target: revocation.Target{Claim: "sub", Value: value}, At: time.Unix(second, 0)}
}

func TestOnlyTheClustersSecretsOpenTheLease(t *testing.T) {
	writer, ann := keeperWith("old"), entryOf("ann", 1)
	writer.Merge([]revocation.Entry{ann})
	_, text := writer.Offer()

	peer := keeperWith("old")
	if err := peer.Read(text); err != nil || !peer.InLease(ann) || !peer.List().Holds(ann) {
		t.Errorf("a peer has %v: %v", peer.List().Entries(), err)
	}
	if read, wanted := peer.Offer(); read != wanted {
		t.Error("a peer would write the same list again")
	}
	changing := keeperWith("new", "old")
	if err := changing.Read(text); err != nil {
		t.Fatal(err)
	}
	if _, wanted := changing.Offer(); keeperWith("new").Read(wanted) != nil {
		t.Error("the list is not sealed again with the new secret")
	}
	stranger := keeperWith("other")
	if err := stranger.Read(text); !errors.Is(err, ErrOtherSecret) || stranger.List().InForce() != 0 {
		t.Errorf("a stranger got %v", err)
	}
	for _, damaged := range []string{"?", text[:40], text[:len(text)-8]} {
		if keeperWith("old").Read(damaged) == nil {
			t.Errorf("a text of %d bytes was opened", len(damaged))
		}
	}
}

func TestAListThatIsTooLongForTheLeaseKeepsItsNewest(t *testing.T) {
	entries := make([]revocation.Entry, 8000)
	for i := range entries {
		var value strings.Builder
		for value.Len() < 1000 {
			value.WriteString(rand.Text())
		}
		entries[i] = entryOf(value.String(), int64(i+1))
	}
	k := keeperWith("secret")
	k.Merge(entries)
	_, text := k.Offer()
	if err := k.Read(text); err != nil || len(text) > MaxSealedBytes || k.InLease(entries[0]) || !k.InLease(entries[len(entries)-1]) {
		t.Errorf("the lease has %d bytes, and the wrong entries: %v", len(text), err)
	}
	if read, wanted := k.Offer(); read != wanted || k.List().InForce() != len(entries) {
		t.Error("it would write again, or has lost entries")
	}
}

func TestAFetchFromBeforeAListWasDisownedBringsNothing(t *testing.T) {
	k := keeperWith("secret")
	_, era := k.Covers(1)
	k.Disown()
	k.Fetched(era, 1, []revocation.Entry{entryOf("ann", 1)})
	if covered, _ := k.Covers(1); covered || k.List().InForce() != 0 {
		t.Errorf("it has %v", k.List().Entries())
	}
}

func TestANodeWithAnotherSecretMustHaveTheLastChange(t *testing.T) {
	writer, entries := keeperWith("old"), []revocation.Entry{entryOf("ann", 1), entryOf("bob", 2)}
	writer.Merge(entries)
	hasServed := false
	lacks := func(secret string, database uint64, own ...revocation.Entry) bool {
		_, text := writer.Offer()
		k := keeperWith(secret)
		k.Merge(own)
		k.SetDatabase(database)
		_ = k.Read(text) // It fails for the new secret.
		return k.Lacks(func() bool { return hasServed })
	}
	for _, database := range []uint64{7, 1 << 63} { // The server restarts.
		writer.SetDatabase(database)
		if !lacks("new", database) || !lacks("new", database, entries[0]) {
			t.Error("it goes on without an entry")
		}
		if lacks("old", database) || lacks("new", database, entries...) || lacks("new", 8) {
			t.Error("it waits with the secret, with all entries, or on a clone")
		}
	}
	for _, hasServed = range []bool{false, true} {
		if lacks("new", 1<<63, entryOf("bob", 3)) == hasServed || !lacks("new", 1<<63, entries[0]) {
			t.Errorf("a later or an earlier change is misjudged, where having served is %v", hasServed)
		}
	}
}
