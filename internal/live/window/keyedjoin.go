package window

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// keyedJoin is the part of a join that takes its right rows from a keyring. It has every key that has
// no joinGroup. Each has at most one right row, which is kept here.
type keyedJoin struct {
	dependent
	join    *joinOp
	keyring *keyring
	groups  map[value.Row]*keyedGroup
}

// keyedGroup is the left rows that share a key.
type keyedGroup struct {
	key, right value.Row
	left       sorted.Rows
	firstLeft  [1]sorted.Item
}

// keyable reports whether a join's arguments differ from row to row only in a keyring's key.
func keyable(node *plan.Join) bool {
	keyed := formsOf(node.Right.Plan).keyed
	if keyed == nil || !node.Single {
		return false
	}
	for i, arg := range node.Right.Args {
		if varies(arg) && !slices.Contains(keyed.args, i) {
			return false
		}
	}
	return true
}

func (k *keyedJoin) suspect() { k.join.parent.markDirty() }

// keyOf gives the key in some arguments. It lies in p.key, and is nil if they need a cell.
func (k *keyedJoin) keyOf(p *Pass, args []value.Value) []byte {
	var scratch [4]value.Value
	key := scratch[:0]
	for _, i := range k.keyring.plan.args {
		if key = append(key, args[i]); args[i].IsNull() || args[i].Err() != nil {
			return nil
		}
	}
	p.key = value.AppendRow(p.key[:0], key)
	return p.key
}

// ask gives a key's right row, the padding, or no row.
func (k *keyedJoin) ask(p *Pass, key value.Row) (value.Row, error) {
	var scratch [8]value.Value
	found, _, err := k.keyring.ask(p, &k.dependent, k.keyring.appendArgs(scratch[:0], key), false)
	if found.count == 0 && k.join.node.Outer {
		return k.join.padding(), err
	}
	return found.row, err
}

// pull appends what the commit did to the right rows.
func (k *keyedJoin) pull(p *Pass, dst []change) ([]change, error) {
	changed, err := k.changed(p)
	if !changed || err != nil {
		return dst, err
	}
	var keys []value.Row
	if k.keyring.lost {
		keys = slices.Sorted(maps.Keys(k.groups))
	}
	for _, one := range k.keyring.changed {
		keys = append(keys, one.key)
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		if g := k.groups[keys[i]]; g != nil {
			dst, err = k.askAgain(p, dst, g)
		}
	}
	return dst, err
}

func (k *keyedJoin) askAgain(p *Pass, dst []change, g *keyedGroup) ([]change, error) {
	row, err := k.ask(p, g.key)
	if row == g.right || err != nil {
		return dst, err
	}
	right := change{Old: g.right, New: row}
	g.right = row
	k.join.resize(len(right.New) - len(right.Old))
	for left := range g.left.All() {
		if dst, err = appendJoined(p, dst, change{Old: left, New: left}, right); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func (k *keyedJoin) newGroup(p *Pass, key value.Row) (_ *keyedGroup, err error) {
	g := &keyedGroup{key: key}
	if g.right, err = k.ask(p, key); err != nil {
		return nil, err
	}
	g.left.Head, k.groups[key] = g.firstLeft[:0], g
	k.join.resize(keyedGroupBytes + len(key) + len(g.right))
	return g, nil
}

// apply makes a change to the left rows of a group.
func (k *keyedJoin) apply(p *Pass, dst []change, g *keyedGroup, left change) ([]change, error) {
	g.left.Update(left)
	if k.join.resize(growth(left)); g.left.Len == 0 {
		delete(k.groups, g.key)
		k.join.resize(-keyedGroupBytes - len(g.key) - len(g.right))
	} else if g.left.Len > len(g.firstLeft) {
		clear(g.firstLeft[:])
	}
	if g.right == "" {
		return dst, nil
	}
	return appendJoined(p, dst, left, change{Old: g.right, New: g.right})
}
