package lower

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// longList is the length from which an IN list is sorted. A shorter one stays a list, which lets
// windows tell that it implies another.
const longList = 32

// searched rewrites a test of a row's value against an array or a long list that reads no row. The
// list is then sorted once, as an argument, and not walked for each row. It gives nil for anything else.
func (f *frame) searched(e expr) expr {
	among := func(v expr, sorter *builtin.Func, items ...expr) expr {
		return &plan.Call{Func: isAmong, Args: []expr{v, &plan.Call{Func: sorter, Args: items}}}
	}
	switch e := e.(type) {
	case *plan.In:
		if len(e.List) >= longList && f.fixed(&plan.And{Terms: e.List}, f.local) && !f.summarize(e.List...).Fallible {
			return among(e.Value, sortedList, e.List...)
		}
	case *plan.Quantified:
		switch {
		case !searchesArray(e) || !f.fixed(e.Array, f.local):
		case e.All:
			return logical.Not(among(e.Value, sortedArray, e.Array))
		default:
			return among(e.Value, sortedArray, e.Array)
		}
	}
	return nil
}

// searchesArray matches = ANY and <> ALL.
func searchesArray(e *plan.Quantified) bool {
	return e.Func == nil && (e.Op == plan.Equal && !e.All || e.Op == plan.NotEqual && e.All)
}

var (
	sortedList = &builtin.Func{Name: "sorted list", Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		return newKeySet(args), nil
	}}
	sortedArray = &builtin.Func{Name: "sorted", Strict: true, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		return newKeySet(args[0].Elements()), nil
	}}
	isAmong = &builtin.Func{Name: plan.Among, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		switch v, set := args[0], keySet(args[1].Str()); {
		case args[1].IsNull():
			return value.Null, nil
		case set.len() == 0:
			return value.False, nil
		case !v.IsNull() && set.has(v):
			return value.True, nil
		case v.IsNull() || set.has(value.Null):
			return value.Null, nil
		default:
			return value.False, nil
		}
	}}
)

// keySet is the sorted keys of some values. It starts with where each key starts, and then where
// the last one ends, in 4 bytes each.
type keySet string

func newKeySet(values []value.Value) value.Value {
	keys := logical.Each(values, func(v value.Value) string { return string(value.AppendKey(nil, v)) })
	slices.Sort(keys)
	at := 4 * (len(keys) + 1)
	starts := binary.LittleEndian.AppendUint32(nil, uint32(at))
	for _, key := range keys {
		at += len(key)
		starts = binary.LittleEndian.AppendUint32(starts, uint32(at))
	}
	return value.Bytes(string(starts) + strings.Join(keys, ""))
}

func (s keySet) start(i int) int { return int(binary.LittleEndian.Uint32([]byte(s[4*i : 4*i+4]))) }

func (s keySet) len() int { return s.start(0)/4 - 1 }

func (s keySet) has(v value.Value) bool {
	var scratch [32]byte
	key := string(value.AppendKey(scratch[:0], v))
	_, found := sort.Find(s.len(), func(i int) int { return strings.Compare(key, string(s[s.start(i):s.start(i+1)])) })
	return found
}
