package revocation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"
)

func TestListsEndAlikeInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var entries []Entry
		for range 1 + r.IntN(30) {
			e := Entry{Target: Target{Claim: fmt.Sprint("c", r.IntN(2)), Value: fmt.Sprint(r.IntN(3))}, At: time.Unix(r.Int64N(4), 0), Undone: r.IntN(3) == 0}
			e.NewerToo, e.IssuedBy = !e.Undone && r.IntN(2) == 0, r.Int64N(6)
			entries = append(entries, e)
		}
		whole, _ := empty.With(entries)
		r.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		cut := r.IntN(len(entries))
		one, _ := empty.With(entries[:cut])
		other, _ := empty.With(entries[cut:])
		merged, news := one.With(other.Entries())
		if merged.Digest() != whole.Digest() || !maps.Equal(merged.entries, whole.entries) || !maps.Equal(merged.inForce, whole.inForce) {
			t.Fatalf("seed %d: got %v, want %v", seed, merged, whole)
		}
		if (news == nil) != (one.Digest() == merged.Digest()) {
			t.Fatalf("seed %d: the digest does not follow the news %v", seed, news)
		}
	}
}

// Each word is given to a node that knows of only some of those before it.
func TestOnlyALaterUndoLiftsABan(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		lists := []*List{&empty, &empty, &empty}
		var revoked, banned bool
		for second := range 1 + r.Int64N(8) {
			word, told := Entry{Undone: r.IntN(3) == 0, NewerToo: r.IntN(3) == 0}, r.IntN(len(lists))
			if r.IntN(2) == 0 {
				lists[told], _ = lists[told].With(lists[r.IntN(len(lists))].Entries())
			}
			lists[told], _ = lists[told].With([]Entry{lists[told].Next(word, time.Unix(1+second, 0))})
			revoked, banned = !word.Undone, !word.Undone && (banned || word.NewerToo)
		}
		all, _ := lists[0].With(append(lists[1].Entries(), lists[2].Entries()...))
		if got, _ := all.Find(Target{}); got.Undone == revoked || got.NewerToo != banned {
			t.Fatalf("seed %d: got %+v, want revoked %t and banned %t", seed, got, revoked, banned)
		}
	}
}

func TestTheLastWordCountsWhateverTheClocks(t *testing.T) {
	target, list := Target{Claim: "sub", Value: "42"}, &empty
	for i, step := range []struct {
		word         Entry
		older, newer bool
	}{
		{Entry{}, true, false}, {Entry{NewerToo: true}, true, true}, {Entry{}, true, true}, {Entry{Undone: true}, false, false}, {Entry{}, true, false},
	} {
		step.word.Target = target
		list, _ = list.With([]Entry{list.Next(step.word, time.Unix(1000-int64(i), 0))})
		refuses := func(issued int64) bool {
			return list.Refuses("", time.Unix(issued, 0), func(string) []string { return []string{"42"} })
		}
		if refuses(1000) != step.older || refuses(1001) != step.newer {
			t.Errorf("after step %d: %+v", i, list.Entries())
		}
	}
}
