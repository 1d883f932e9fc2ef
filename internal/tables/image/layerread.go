package image

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"
)

// stretch is a part of a span that lies in one section with layers, or else in none.
type stretch struct {
	Span
	section string
}

// in is the same part of one of its layers.
func (s stretch) in(layer string) Span {
	return Span{layer + s.From[sectionBytes:], layer + s.To[sectionBytes:]}
}

// stretches cuts a span at the sections that have layers.
func (l *layering) stretches(span Span) (all []stretch) {
	span.To = min(span.To, layersSection)
	add := func(to, section string) {
		if to = min(to, span.To); span.From < to {
			all, span.From = append(all, stretch{Span{span.From, to}, section}), to
		}
	}
	for _, section := range l.sections[sort.SearchStrings(l.sections, span.From[:min(len(span.From), sectionBytes)]):] {
		if section >= span.To {
			break
		}
		add(section, "")
		add(sectionSpan(section).To, section)
		span.From = max(span.From, string(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32([]byte(section))+1))) // No key lies between.
	}
	add(span.To, "")
	return all
}

type yieldFunc = func(key, value []byte) error

func (m *layered) Scan(span Span, yield yieldFunc) error { return m.scan(span, 1, yield) }

func (m *layered) ScanBackward(span Span, yield yieldFunc) error { return m.scan(span, -1, yield) }

// scan goes backward if direction is negative.
func (m *layered) scan(span Span, direction int, yield yieldFunc) (err error) {
	state, w := m.state.Load(), layerWalk{m.Flat.Scan, direction}
	if direction < 0 {
		w.scan = m.Flat.ScanBackward
	}
	if len(state.sections) == 0 {
		return w.scan(span, yield)
	}
	stretches := state.stretches(span)
	if direction < 0 {
		slices.Reverse(stretches)
	}
	var shown []byte
	for i := 0; i < len(stretches) && err == nil; i++ {
		if s := stretches[i]; s.section == "" {
			err = w.scan(s.Span, yield)
		} else if stack := state.Layers[s.section]; len(stack) > 0 {
			err = w.merge(s, stack, func(key, value []byte) error {
				if len(value) == 0 {
					return nil
				}
				shown = append(append(shown[:0], s.section...), key[sectionBytes:]...)
				return yield(shown, value)
			})
		}
	}
	return err
}

type layerWalk struct {
	scan      func(Span, yieldFunc) error
	direction int
}

var errStopped = errors.New("the scan was stopped")

// merge gives the uppermost entry at each key of some layers, under that layer's section.
func (w layerWalk) merge(s stretch, stack []string, yield yieldFunc) error {
	if len(stack) == 1 {
		return w.scan(s.in(stack[0]), yield)
	}
	var topErr error
	next, stop := iter.Pull2(func(pass func(key, value []byte) bool) {
		topErr = w.scan(s.in(stack[0]), func(key, value []byte) error {
			if !pass(key, value) {
				return errStopped
			}
			return nil
		})
	})
	defer stop()
	topKey, topValue, more := next()
	err := w.merge(s, stack[1:], func(key, value []byte) error {
		for ; more; topKey, topValue, more = next() {
			order := w.direction * bytes.Compare(topKey[sectionBytes:], key[sectionBytes:])
			if order > 0 {
				break
			}
			if err := yield(topKey, topValue); err != nil {
				return err
			}
			if order == 0 {
				topKey, topValue, more = next()
				return topErr
			}
		}
		if topErr != nil {
			return topErr
		}
		return yield(key, value)
	})
	for ; more && err == nil; topKey, topValue, more = next() {
		if err := yield(topKey, topValue); err != nil {
			return err
		}
	}
	return cmp.Or(err, topErr)
}

// Get asks each layer for the keys that those above it lack.
func (m *layered) Get(keys []string, yield func(i int, value []byte)) error {
	state := m.state.Load()
	if len(state.sections) == 0 {
		return m.Flat.Get(keys, yield)
	}
	found := make([]bool, len(keys))
	for depth := 0; ; depth++ {
		var asked []string
		var places []int
		for i, key := range keys {
			switch stack, listed := state.Layers[key[:min(len(key), sectionBytes)]]; {
			case !listed && depth == 0:
				asked, places = append(asked, key), append(places, i)
			case depth < len(stack) && !found[i]:
				asked, places = append(asked, stack[depth]+key[sectionBytes:]), append(places, i)
			}
		}
		if len(asked) == 0 {
			return nil
		}
		err := m.Flat.Get(asked, func(n int, value []byte) {
			i := places[n]
			found[i] = true
			if len(value) > 0 || state.Layers[keys[i][:min(len(keys[i]), sectionBytes)]] == nil {
				yield(i, value)
			}
		})
		if err != nil {
			return err
		}
	}
}
