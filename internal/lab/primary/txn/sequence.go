package txn

import (
	"context"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// ShareSequence waits for whoever alters a sequence, and keeps the next one waiting. Its definition may be another by then.
func (tx *Tx) ShareSequence(ctx context.Context, def *catalog.Sequence) error {
	_, err := tx.lock(ctx, lockSeed(sequenceLock, def.ID), lock.Shared)
	return err
}

// UseSequence makes the commit log a sequence's value.
func (tx *Tx) UseSequence(def *catalog.Sequence) {
	if id, _ := def.Counter(); !slices.Contains(tx.sequences, id) {
		tx.sequences = append(tx.sequences, id)
	}
}

// alteredSequences lists those that count in another way under the next catalog.
func alteredSequences(before, after *catalog.Catalog) []*catalog.Sequence {
	old := map[catalog.TableID]*catalog.Sequence{}
	for _, def := range before.StandIn.Sequences {
		old[def.ID] = def
	}
	return slices.DeleteFunc(slices.Clone(after.StandIn.Sequences), func(def *catalog.Sequence) bool {
		return old[def.ID] == nil || countAlike(old[def.ID], def)
	})
}

// alterSequences locks such sequences, and checks their new limits.
func (tx *Tx) alterSequences(ctx context.Context, altered []*catalog.Sequence, result *ddl.Result) error {
	for _, def := range altered {
		if _, err := tx.lock(ctx, lockSeed(sequenceLock, def.ID), lock.Exclusive); err != nil {
			return err
		}
		if id, _ := def.Counter(); result.Continued[id] != 0 {
			tx.storage.Sequences.Copy(id, result.Continued[id])
			tx.UseSequence(def)
		}
		if err := tx.storage.Sequences.CheckLimits(def); err != nil {
			return err
		}
	}
	return nil
}

func countAlike(a, b *catalog.Sequence) bool {
	aCounter, _ := a.Counter()
	bCounter, _ := b.Counter()
	return aCounter == bCounter && a.Increment == b.Increment && a.Min == b.Min && a.Max == b.Max
}
