package image

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// forking makes random steps on sections, and knows what each must hold. A section that has a fork is no longer written.
type forking struct {
	*rand.Rand
	want   map[string]entries
	frozen map[string]bool
	last   int
}

const forkKeys = 12

func (f *forking) newSection() string {
	f.last++
	return fmt.Sprintf("%04d", f.last)
}

// step updates want first.
func (f *forking) step(in Image) error {
	sections := slices.Sorted(maps.Keys(f.want))
	if len(sections) == 0 {
		sections = append(sections, f.newSection())
		f.want[sections[0]] = entries{}
	}
	switch origin := sections[f.IntN(len(sections))]; f.IntN(5) {
	case 0:
		fork := f.newSection()
		f.want[fork], f.frozen[origin] = maps.Clone(f.want[origin]), true
		return in.Fork(map[string]string{fork: origin})
	case 1:
		_, err := in.Fold(func(int) error { return nil })
		return err
	case 2:
		delete(f.want, sections[0])
		return in.Write(func(w Writer) error { return w.Clear(Span{sections[0], sections[0][:3] + string(sections[0][3]+1)}) })
	}
	if len(sections) < 3 {
		sections = append(sections, f.newSection())
		f.want[sections[len(sections)-1]] = entries{}
	}
	layers := in.Layers()
	slices.SortFunc(sections, func(a, b string) int { return cmp.Compare(layers.Place(a), layers.Place(b)) })
	return in.Write(func(w Writer) (err error) {
		for _, section := range slices.DeleteFunc(sections, func(section string) bool { return f.frozen[section] }) {
			for n := f.IntN(4); n < forkKeys; n += 1 + f.IntN(4) {
				key := fmt.Sprintf("%02d", n)
				if delete(f.want[section], key); f.IntN(3) == 0 {
					err = errors.Join(err, w.Delete([]byte(section+key)))
					continue
				}
				f.want[section][key] = fmt.Sprint(f.Int(), strings.Repeat("x", f.IntN(100)/99*pieceBytes))
				err = errors.Join(err, w.Set([]byte(section+key), []byte(f.want[section][key])))
			}
		}
		return err
	})
}

func (f *forking) flat() entries {
	all := entries{}
	for section, own := range f.want {
		for key, value := range own {
			all[section+key] = value
		}
	}
	return all
}

func (f *forking) compare(t *testing.T, in Image) {
	t.Helper()
	want, keys := f.flat(), []string(nil)
	for section := max(f.last-8, 1); section <= f.last; section++ {
		for n := range forkKeys {
			keys = append(keys, fmt.Sprintf("%04d%02d", section, n))
		}
	}
	got := make([]string, len(keys))
	check(t, in.Get(keys, func(i int, value []byte) { got[i] = "=" + string(value) }))
	for i, key := range keys {
		if value, found := want[key]; found != (got[i] != "") || found && got[i] != "="+value {
			t.Fatalf("with %q, Get gives another value at %s", in.Layers(), key)
		}
	}
	for _, span := range []Span{Everything, {keys[f.IntN(len(keys))], keys[f.IntN(len(keys))]}} {
		inSpan := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return key < span.From || key >= span.To })
		for _, scan := range []func(Span, yieldFunc) error{in.Scan, in.ScanBackward} {
			var seen []string
			check(t, scan(Span{span.From, max(span.From, span.To)}, func(key, value []byte) error {
				seen = append(seen, string(key))
				if want[string(key)] != string(value) {
					return fmt.Errorf("a scan gives another value at %s", key)
				}
				return nil
			}))
			if !slices.Equal(seen, inSpan) {
				t.Fatalf("with %q, a scan of %q gives %q, want %q", in.Layers(), span, seen, inSpan)
			}
			slices.Reverse(inSpan)
		}
	}
}

func TestForksAgainstAModelThroughPowerCuts(t *testing.T) {
	t.Parallel()
	f, disk := &forking{Rand: rand.New(rand.NewPCG(3, 1)), want: map[string]entries{}, frozen: map[string]bool{}}, vfs.NewMemory()
	create(t, disk)
	deepest := 0
	for range 25 {
		in, err := Pebble{}.Open(disk, prefix)
		check(t, err)
		for range 8 {
			check(t, f.step(in))
			f.compare(t, in)
			for _, stack := range in.Layers() {
				deepest = max(deepest, len(stack))
			}
		}
		disk.FailAfter(f.IntN(30))
		var before map[string]entries
		for ; err == nil; err = f.step(in) {
			before = map[string]entries{}
			for section, own := range f.want {
				before[section] = maps.Clone(own)
			}
		}
		in.Close()
		disk = disk.PowerCut(f.Rand)
		f.recover(t, disk, before)
	}
	if deepest < 3 {
		t.Errorf("no stack had more than %d layers", deepest)
	}
}

// recover wants the last step whole or absent. It then checks, on a copy, that clearing everything leaves nothing.
func (f *forking) recover(t *testing.T, disk *vfs.Memory, before map[string]entries) {
	t.Helper()
	in, err := Pebble{}.Open(disk.Clone(), prefix)
	check(t, err)
	defer in.Close()
	found, err := read(in)
	if check(t, err); !maps.Equal(found, f.flat()) {
		f.want = before
	}
	f.compare(t, in)
	check(t, in.Write(func(w Writer) error { return w.Clear(Span{"0", "1"}) }))
	check(t, in.(*layered).Flat.Scan(Everything, func(key, _ []byte) error { return fmt.Errorf("the key %q has outlasted all sections", key) }))
}
