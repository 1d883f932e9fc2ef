package window

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// changedKey is the changes to the rows of one key.
type changedKey struct {
	key     value.Row
	bits    keyBits
	changes []change
}

// keyBits is a Bloom filter of the keys that a dependent has asked for.
type keyBits uint32

func (b keyBits) has(key keyBits) bool { return key&^b == 0 }

func bitsOf(key []value.Value) keyBits {
	var hash uint64
	for _, v := range key {
		hash = value.Hash(hash, v)
	}
	return 1<<(hash>>59) | 1<<(hash>>54&31)
}

// pull gives the cell one change that stands for all. Its dependents find the real ones in the keyring.
func (k *keyring) pull(p *Pass, dst []change) ([]change, error) {
	err := k.follow(p)
	if errors.Is(err, errLost) {
		k.changed, k.lost, err = nil, true, k.forget(p)
	}
	if k.lost || len(k.changed) > 0 {
		dst = append(dst, change{New: noColumns})
	}
	return dst, err
}

var errLost = errors.New("window: a keyring cannot tell what has changed")

func (k *keyring) follow(p *Pass) error {
	s := &k.scanner
	b, err := s.take(p, nil, &sorted.Whole)
	switch {
	case err != nil:
		return err
	case b.readAgain || len(k.asked) > k.mostAsked():
		return errLost
	}
	p.brace(b.offered)
	for offered := range b.all {
		if !k.concerns(offered.Change) {
			if err := p.look(1); err != nil {
				return err
			}
			continue
		}
		c, err := s.sift(p, &b, offered)
		if err == nil {
			err = k.note(p, c)
		}
		if err != nil {
			return err
		}
	}
	k.gatherChanges()
	return nil
}

// concerns reports whether a change may have a key that was asked for.
func (k *keyring) concerns(c change) bool {
	asked := func(row value.Row) bool {
		if row == "" || len(k.asked) == 0 || row.Len() <= k.like.Equal[len(k.like.Equal)-1].Column {
			return false
		}
		_, asked := k.asked[match.HashRow(k.like, row)]
		return asked
	}
	return asked(c.Old) || asked(c.New)
}

// note adds a change to the scan's rows to changed, under the key of each of its sides.
func (k *keyring) note(p *Pass, c change) (err error) {
	for _, side := range [...]change{{Old: c.Old}, {New: c.New}} {
		row := &side.Old
		if side.Old == "" {
			row = &side.New
		}
		if *row == "" {
			continue
		}
		p.values = p.values[:0]
		for _, column := range k.plan.columns {
			p.values = append(p.values, row.Value(column))
		}
		one := changedKey{key: value.NewRow(p.values...), bits: bitsOf(p.values)}
		if *row, err = k.project(p, *row); err != nil {
			return err
		}
		one.changes = []change{side}
		k.changed = append(k.changed, one)
	}
	return nil
}

// gatherChanges sorts changed, and leaves one element for each key whose rows differ.
func (k *keyring) gatherChanges() {
	slices.SortStableFunc(k.changed, func(a, b changedKey) int { return compareKey(a, b.key) })
	gathered := k.changed[:0]
	for _, one := range k.changed {
		if last := len(gathered) - 1; last >= 0 && gathered[last].key == one.key {
			gathered[last].changes = append(gathered[last].changes, one.changes...)
		} else {
			gathered = append(gathered, one)
		}
	}
	for i := range gathered {
		gathered[i].changes = net(gathered[i].changes)
	}
	if k.changed = slices.DeleteFunc(gathered, func(one changedKey) bool { return len(one.changes) == 0 }); len(k.changed) == 0 {
		k.changed = nil
	}
}

func compareKey(one changedKey, key value.Row) int { return cmp.Compare(one.key, key) }

func (k *keyring) findChanged(key value.Row) (int, bool) {
	return slices.BinarySearchFunc(k.changed, key, compareKey)
}

// appendChanged appends, for each changed key that a dependent may have asked for, the key that its own cell would have.
func (k *keyring) appendChanged(keys []string, asked keyBits, all bool) []string {
	for _, one := range k.changed {
		if !asked.has(one.bits) {
			continue
		}
		if keys = append(keys, string(appendCellKey(nil, k.excused(), &k.plan.sub.Fingerprint, k.appendArgs(nil, one.key)))); !all {
			break
		}
	}
	return keys
}
