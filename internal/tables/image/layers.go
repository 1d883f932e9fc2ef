package image

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A fork is a section that starts with all entries of another, and costs nothing to make. It is a stack of stored sections: its
// own, which takes its writes, above those of the other. There an empty value hides what lies below. Once nothing reads the
// lowest layer without the next, Fold moves that one's entries down. So no step costs more than the fork's own changes.
// The fork then goes on in the place of the section that it was made from. See journal/patching-tables.md.

// Layers has, for each section that is not stored plainly, the stored sections that make it up, from the top. One with
// none has been cleared, and its place is another's. It is immutable.
type Layers map[string][]string

// layersSection is where an image stores its Layers. No key may lie in it or after it.
const layersSection = "\xfe\xff\xff\xff"

func sectionSpan(section string) Span { return Span{section, section + "\xff"} }

// Place is where a section's writes go. A Writer takes sections in the order of their places.
func (l Layers) Place(section string) string {
	if stack := l[section]; len(stack) > 0 {
		return stack[0]
	}
	return section
}

// tidied lists as cleared exactly those that are in a stack and have none, and leaves out the plain ones.
func (l Layers) tidied() Layers {
	uses := map[string]int{}
	for _, stack := range l {
		for _, stored := range stack {
			uses[stored]++
		}
	}
	tidy := Layers{}
	for stored := range uses {
		tidy[stored] = nil
	}
	for section, stack := range l {
		if len(stack) == 1 && stack[0] == section && uses[section] == 1 {
			delete(tidy, section)
		} else if len(stack) > 0 {
			tidy[section] = stack
		}
	}
	return tidy
}

// foldable finds a lowest layer that has the same one above it in every stack.
func (l Layers) foldable() (upper, lowest string) {
	above := map[string][]string{}
	for _, stack := range l {
		if n := len(stack); n == 1 {
			above[stack[0]] = append(above[stack[0]], "")
		} else if n > 1 {
			above[stack[n-1]] = append(above[stack[n-1]], stack[n-2])
		}
	}
	for _, lowest := range slices.Sorted(maps.Keys(above)) {
		if uppers := slices.Compact(above[lowest]); len(uppers) == 1 && uppers[0] != "" {
			return uppers[0], lowest
		}
	}
	return "", ""
}

// layered is an Image on a Flat.
type layered struct {
	Flat
	// changing is held from reading the state until its successor is stored.
	changing sync.Mutex
	state    atomic.Pointer[layering]
}

type layering struct {
	Layers
	// sections has the keys of Layers, in order.
	sections []string
}

// storedStack is how a stack is stored, since JSON's strings are text.
type storedStack struct {
	Section []byte
	Layers  [][]byte
}

// WithForks makes an Image of one that has just been made or opened. If that fails, it closes it.
func WithForks(flat Flat) (Image, error) {
	var stacks []storedStack
	err := flat.Scan(sectionSpan(layersSection), func(_, encoded []byte) error {
		if err := json.Unmarshal(encoded, &stacks); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return nil
	})
	if err != nil {
		flat.Close()
		return nil, err
	}
	opened, layers := &layered{Flat: flat}, Layers{}
	for _, stack := range stacks {
		for _, stored := range stack.Layers {
			layers[string(stack.Section)] = append(layers[string(stack.Section)], string(stored))
		}
	}
	opened.set(layers.tidied())
	return opened, nil
}

func (m *layered) set(layers Layers) {
	m.state.Store(&layering{layers, slices.Sorted(maps.Keys(layers))})
}

func (m *layered) Layers() Layers { return m.state.Load().Layers }

// change edits a copy of the Layers, and stores it. The stored sections that edit gives are cleared in the same step.
func (m *layered) change(edit func(Layers) (unused []string)) error {
	m.changing.Lock()
	layers := maps.Clone(m.Layers())
	var unused []Span
	for _, stored := range slices.Compact(slices.Sorted(slices.Values(edit(layers)))) {
		unused = append(unused, sectionSpan(stored))
	}
	layers = layers.tidied()
	err := m.Flat.Write(func(w Writer) (err error) {
		for _, span := range unused {
			err = cmp.Or(err, w.Clear(span))
		}
		return cmp.Or(err, layers.write(w))
	})
	if err == nil {
		m.set(layers)
	}
	if m.changing.Unlock(); err != nil {
		return err
	}
	return m.Flat.ReclaimSoon(unused)
}

func (l Layers) write(w Writer) error {
	if len(l) == 0 {
		return w.Delete([]byte(layersSection))
	}
	var stacks []storedStack
	for _, section := range slices.Sorted(maps.Keys(l)) {
		stack := storedStack{Section: []byte(section)}
		for _, stored := range l[section] {
			stack.Layers = append(stack.Layers, []byte(stored))
		}
		stacks = append(stacks, stack)
	}
	encoded, err := json.Marshal(stacks)
	return cmp.Or(err, w.Set([]byte(layersSection), encoded))
}

func (m *layered) Fork(origins map[string]string) error {
	for fork, origin := range origins {
		if len(fork) != sectionBytes || len(origin) != sectionBytes || fork <= origin {
			return errors.New("a fork must be a section that follows its origin")
		}
	}
	return m.change(func(l Layers) []string {
		for fork, origin := range origins {
			if _, listed := l[origin]; !listed {
				l[origin] = []string{origin}
			}
			l[fork] = append([]string{fork}, l[origin]...)
		}
		return nil
	})
}

// drop clears sections that have layers.
func (m *layered) drop(sections []string) error {
	return m.change(func(l Layers) (unused []string) {
		for _, section := range sections {
			stack, listed := l[section]
			if !listed { // A change since the Clear has left it plain.
				stack = []string{section}
			}
			unused, l[section] = append(unused, stack...), nil
		}
		for _, stack := range l {
			unused = slices.DeleteFunc(unused, func(stored string) bool { return slices.Contains(stack, stored) })
		}
		return unused
	})
}

// Fold first moves the entries, which leaves every stack as it reads. A reader looks at the upper layer first, and so misses none.
func (m *layered) Fold(progress func(bytes int) error) (worked bool, err error) {
	upper, lowest := m.Layers().foldable()
	if upper == "" {
		return false, nil
	}
	err = m.Flat.Write(func(w Writer) error {
		var moved []byte
		err := m.Flat.Scan(sectionSpan(upper), func(key, value []byte) error {
			moved = append(append(moved[:0], lowest...), key[sectionBytes:]...)
			if len(value) == 0 {
				return cmp.Or(w.Delete(moved), progress(len(key)))
			}
			return cmp.Or(w.Set(moved, value), progress(len(key)+len(value)))
		})
		return cmp.Or(err, w.Clear(sectionSpan(upper)))
	})
	if err != nil {
		return true, err
	}
	return true, m.change(func(l Layers) []string {
		for section, stack := range l {
			l[section] = slices.DeleteFunc(slices.Clone(stack), func(stored string) bool { return stored == upper })
		}
		return []string{upper}
	})
}

func (m *layered) Write(fill func(Writer) error) error {
	state := m.state.Load()
	if len(state.sections) == 0 {
		return m.Flat.Write(fill)
	}
	w := &layerWriter{layering: state}
	if err := m.Flat.Write(func(to Writer) error { w.to = to; return fill(w) }); err != nil || len(w.cleared) == 0 {
		return err
	}
	return m.drop(w.cleared)
}

// layerWriter puts each change in the top layer of its section.
type layerWriter struct {
	*layering
	to      Writer
	key     []byte
	cleared []string
}

// place gives the key to store, and whether any layer lies below it.
func (w *layerWriter) place(key []byte) (placed []byte, covers bool) {
	stack := w.Layers[string(key[:min(len(key), sectionBytes)])]
	if len(stack) == 0 {
		return key, false
	}
	w.key = append(append(w.key[:0], stack[0]...), key[sectionBytes:]...)
	return w.key, len(stack) > 1
}

func (w *layerWriter) Set(key, value []byte) error {
	key, _ = w.place(key)
	return w.to.Set(key, value)
}

func (w *layerWriter) Delete(key []byte) error {
	key, covers := w.place(key)
	if covers {
		return w.to.Set(key, nil)
	}
	return w.to.Delete(key)
}

func (w *layerWriter) Clear(span Span) (err error) {
	for _, s := range w.stretches(span) {
		switch {
		case s.section == "":
			err = cmp.Or(err, w.to.Clear(s.Span))
		case s.Span == sectionSpan(s.section):
			w.cleared = append(w.cleared, s.section)
		default:
			return errors.New("a section with layers can only be cleared whole")
		}
	}
	return err
}

func (m *layered) Reclaim(spans []Span) error { return m.Flat.Reclaim(m.stored(spans)) }

func (m *layered) ReclaimSoon(spans []Span) error { return m.Flat.ReclaimSoon(m.stored(spans)) }

// stored gives where the entries of some spans lie.
func (m *layered) stored(spans []Span) (stored []Span) {
	state := m.state.Load()
	for _, span := range spans {
		for _, s := range state.stretches(span) {
			if s.section == "" {
				stored = append(stored, s.Span)
			}
			for _, layer := range state.Layers[s.section] {
				stored = append(stored, s.in(layer))
			}
		}
	}
	return stored
}
