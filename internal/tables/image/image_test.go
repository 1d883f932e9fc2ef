package image

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const prefix = "image-"

type entries = map[string]string

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(from Image) (entries, error) {
	found := entries{}
	return found, from.Scan(Everything, func(key, value []byte) error { found[string(key)] = string(value); return nil })
}

func reopenAndRead(dir vfs.Dir) (entries, error) {
	opened, err := Pebble{}.Open(dir, prefix)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return read(opened)
}

// run makes random steps in an image, and knows all that it has held.
type run struct {
	*rand.Rand
	// states ends with that of the last step that was tried. The one at durable was reported written.
	states  []entries
	durable int
}

func newRun(seed uint64) *run {
	return &run{Rand: rand.New(rand.NewPCG(seed, 1)), states: []entries{{}}}
}

func (r *run) step(in Image) error {
	next := maps.Clone(r.states[r.durable])
	r.states = append(r.states, next)
	var cleared []Span
	err := in.Write(func(w Writer) (err error) {
		for group := 'a'; group < 'e'; group++ {
			if span := (Span{string(group), string(group + 1)}); r.IntN(10) == 0 {
				maps.DeleteFunc(next, func(key, _ string) bool { return key[0] == span.From[0] })
				cleared, err = append(cleared, span), errors.Join(err, w.Clear(span))
				continue
			}
			for n := r.IntN(9); n < 100 && err == nil; n += 1 + r.IntN(9) {
				key := fmt.Sprintf("%c%03d", group, n)
				if delete(next, key); r.IntN(4) == 0 {
					err = w.Delete([]byte(key))
				} else {
					next[key] = fmt.Sprint(r.Perm(1 + r.IntN(80)))
					err = w.Set([]byte(key), []byte(next[key]))
				}
			}
		}
		return err
	})
	if err == nil {
		r.durable = len(r.states) - 1
	}
	return errors.Join(err, in.Reclaim(cleared))
}

// use opens an image, as after a restart, and makes steps until one fails.
func (r *run) use(dir vfs.Dir, steps int) error {
	opened, err := Pebble{}.Open(dir, prefix)
	if err != nil {
		return err
	}
	defer opened.Close()
	for i := 0; i < steps && err == nil; i++ {
		err = r.step(opened)
	}
	return err
}

// recover wants the last step that was reported written, or one that was under way.
func (r *run) recover(t *testing.T, dir vfs.Dir) {
	t.Helper()
	found, err := reopenAndRead(dir)
	check(t, err)
	if !slices.ContainsFunc(r.states[r.durable:], func(state entries) bool { return maps.Equal(state, found) }) {
		t.Fatalf("the image has %d entries, which are not those of step %d or later", len(found), r.durable)
	}
	r.states, r.durable = []entries{found}, 0
}

func create(t *testing.T, dir vfs.Dir) {
	made, err := Pebble{}.Create(dir, prefix)
	check(t, err)
	made.Close()
}

// The power fails at a random call, and each name and file keeps a random part of what was not synced.
func TestATornDiskHasWholeSteps(t *testing.T) {
	t.Parallel()
	r, disk := newRun(1), vfs.NewMemory()
	create(t, disk)
	for range 150 {
		disk.FailAfter(r.IntN(1 + r.IntN(200)))
		if err := r.use(disk, 1000); !errors.Is(err, vfs.ErrPowerCut) {
			t.Fatalf("got %v", err)
		}
		disk = disk.PowerCut(r.Rand)
		r.recover(t, disk.Clone())
	}
}

func TestAFullDiskLosesNothing(t *testing.T) {
	t.Parallel()
	r, disk, failures := newRun(2), vfs.NewMemory(), 0
	create(t, disk)
	for range 60 {
		disk.SetCapacity(r.Int64N(120_000))
		if err := r.use(disk, 8); errors.Is(err, syscall.ENOSPC) {
			failures++
		} else {
			check(t, err)
		}
		disk.SetCapacity(1 << 30)
		r.recover(t, disk)
	}
	if failures < 10 {
		t.Errorf("the disk filled only %d times", failures)
	}
}

func contents(t *testing.T, disk vfs.Dir) map[string][]byte {
	names, err := disk.List()
	check(t, err)
	found := map[string][]byte{}
	for _, name := range names {
		file, err := disk.Open(name)
		check(t, err)
		found[name], err = io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		check(t, err)
	}
	return found
}

// A manifest that has lost its end looks like one of an earlier moment, which the caller must allow for.
func TestDamageIsFoundOrGivesAnEarlierStep(t *testing.T) {
	t.Parallel()
	r, sound, found := newRun(3), vfs.NewMemory(), 0
	create(t, sound)
	check(t, r.use(sound, 3))
	old := contents(t, sound)
	check(t, r.use(sound, 3))
	files := contents(t, sound)
	names := slices.Sorted(maps.Keys(files))
	for range 300 {
		disk, name := sound.Clone(), names[r.IntN(len(names))]
		content := slices.Clone(files[name])
		check(t, disk.Remove(name))
		switch kind := r.IntN(8); {
		case kind == 0 || len(content) == 0:
			name = ""
		case kind == 1:
			content = content[:r.IntN(len(content))]
		case kind == 2 && old[name] != nil:
			content = old[name]
		default:
			content[r.IntN(len(content))] ^= 1 << r.IntN(8)
		}
		file, err := disk.Create(name)
		check(t, err)
		_, err = file.WriteAt(content, 0)
		check(t, err)
		got, err := reopenAndRead(disk)
		if errors.Is(err, ErrDamaged) {
			found++
		} else if err != nil || !slices.ContainsFunc(r.states, func(state entries) bool { return maps.Equal(state, got) }) {
			t.Fatalf("with %s damaged, got %d entries of no step, and %v", name, len(got), err)
		}
	}
	if found < 50 {
		t.Errorf("damage was found only %d times", found)
	}
}

func TestClearedEntriesLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const secret = "Zq8#kV2!"
	disk := vfs.NewMemory()
	made, err := Pebble{}.Create(disk, prefix)
	check(t, err)
	defer made.Close()
	holders := func() (names []string) {
		for name, content := range contents(t, disk.Clone()) {
			if bytes.Contains(content, []byte(secret)) {
				names = append(names, name)
			}
		}
		return names
	}
	for range 3 {
		check(t, made.Write(func(w Writer) error {
			return errors.Join(w.Set([]byte("a"), []byte("kept")), w.Set([]byte("b"+secret), []byte(secret)))
		}))
	}
	if len(holders()) == 0 {
		t.Fatal("the test cannot see the entry")
	}
	check(t, made.Write(func(w Writer) error { return w.Clear(Span{"b", "c"}) }))
	check(t, made.Reclaim([]Span{{"b", "c"}}))
	if names := holders(); len(names) > 0 {
		t.Errorf("%v still have it", names)
	}
}

func TestATransferIsWholeOrNothing(t *testing.T) {
	t.Parallel()
	r := newRun(4)
	source, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	defer source.Close()
	check(t, r.step(source))
	large := strings.Repeat("wide ", 3<<20)
	check(t, source.Write(func(w Writer) error { return w.Set([]byte("z"), []byte(large)) }))
	want, err := read(source)
	check(t, err)
	var sent bytes.Buffer
	check(t, source.Send(&sent))
	whole := sent.Bytes()
	flipped := func(at int) []byte {
		bad := bytes.Clone(whole)
		bad[at] ^= 1
		return bad
	}
	inAValue, inAChecksum := bytes.Index(whole, []byte("wide ")), len(whole)-2
	badName := append([]byte("../x 0\n\x00\x00\x00\x00"), whole...)
	for _, bad := range [][]byte{nil, []byte("\n"), badName, whole[:100], whole[:len(whole)-1], flipped(inAValue), flipped(inAChecksum)} {
		if _, err := (Pebble{}).Receive(vfs.NewMemory(), prefix, bytes.NewReader(bad)); err == nil {
			t.Fatalf("%d bad bytes were taken", len(bad))
		}
	}
	target, err := Pebble{}.Receive(vfs.NewMemory(), prefix, &sent)
	check(t, err)
	defer target.Close()
	if got, err := read(target); err != nil || !maps.Equal(got, want) || got["z"] != large {
		t.Errorf("got %d entries and %v, want %d", len(got), err, len(want))
	}
}

// A peer that has stopped reading must not keep a node from replacing its image.
func TestCloseDoesNotWaitForAScan(t *testing.T) {
	t.Parallel()
	made, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	check(t, newRun(5).step(made))
	if err := made.Scan(Everything, func(_, _ []byte) error { made.Close(); return nil }); !errors.Is(err, errClosed) {
		t.Errorf("got %v", err)
	}
}

// meddler works before the first bytes that it takes.
type meddler struct {
	bytes.Buffer
	first func()
}

func (m *meddler) Write(p []byte) (int, error) {
	if m.Len() == 0 {
		m.first()
	}
	return m.Buffer.Write(p)
}

func TestATransferIsOfOneMomentThoughItsFilesAreMergedAway(t *testing.T) {
	t.Parallel()
	source, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	defer source.Close()
	r := newRun(6)
	check(t, errors.Join(r.step(source), r.step(source)))
	sent := &meddler{first: func() { check(t, errors.Join(r.step(source), source.Reclaim([]Span{{"a", "z"}}))) }}
	check(t, source.Send(sent))
	target, err := Pebble{}.Receive(vfs.NewMemory(), prefix, sent)
	check(t, err)
	defer target.Close()
	if got, err := read(target); err != nil || !maps.Equal(got, r.states[2]) {
		t.Errorf("got %d entries and %v, want %d", len(got), err, len(r.states[2]))
	}
}

func TestDamageIsNotSent(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMemory()
	source, err := Pebble{}.Create(disk, prefix)
	check(t, err)
	defer source.Close()
	check(t, source.Write(func(w Writer) error { return w.Set([]byte("key"), []byte("value")) }))
	names, err := disk.List()
	check(t, err)
	sorted, err := disk.Open(names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, sortedSuffix) })])
	check(t, err)
	_, err = sorted.WriteAt([]byte("damage"), 2)
	check(t, err)
	if err := source.Send(io.Discard); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAnImageOpensOnADiskThatAMergeHasFilled(t *testing.T) {
	t.Parallel()
	r, disk := newRun(3), vfs.NewMemory()
	create(t, disk)
	check(t, r.use(disk, 6))
	want, err := reopenAndRead(disk)
	check(t, err)
	unfinished, err := disk.Create(prefix + "009999" + sortedSuffix)
	check(t, err)
	_, err = unfinished.WriteAt(make([]byte, 1<<20), 0)
	check(t, errors.Join(err, unfinished.Close()))
	used := 0
	for _, content := range contents(t, disk) {
		used += len(content)
	}
	disk.SetCapacity(int64(used))
	if got, err := reopenAndRead(disk); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %d entries of %d, and %v", len(got), len(want), err)
	}
}

func TestWritingALargeValueTakesLittleMemory(t *testing.T) {
	in, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	defer in.Close()
	large := make([]byte, 8<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	check(t, in.Write(func(w Writer) error { return w.Set([]byte("key"), large) }))
	runtime.ReadMemStats(&after)
	if copies := int(after.TotalAlloc-before.TotalAlloc) / len(large); copies > 1 {
		t.Errorf("it took %d times the value's size", copies)
	}
}

func TestALongReclaimGoesOnInTheBackground(t *testing.T) {
	t.Parallel()
	dir := &gatedDir{Dir: vfs.NewMemory()}
	made, err := Pebble{}.Create(dir, prefix)
	check(t, err)
	defer made.Close()
	made.(*layered).Flat.(*database).promptBytes = 0
	value := make([]byte, 64<<10)
	for i := range value {
		value[i] = byte(rand.Uint32())
	}
	check(t, made.Write(func(w Writer) error {
		return errors.Join(w.Set([]byte("a"), []byte("kept")), w.Set([]byte("b1"), value))
	}))
	dir.merges.Lock()
	check(t, made.Write(func(w Writer) error { return w.Clear(Span{"b", "c"}) }))
	err = made.ReclaimSoon([]Span{{"b", "c"}})
	underWay := made.Reclaiming()
	dir.merges.Unlock()
	if err != nil || !underWay {
		t.Fatalf("it is not under way: %v", err)
	}
	testkit.Eventually(t, "its end", func() bool { return !made.Reclaiming() })
	if made.Bytes() > int64(len(value))/2 {
		t.Errorf("%d bytes are left", made.Bytes())
	}
}

// gatedDir can hold up the files that merges make.
type gatedDir struct {
	vfs.Dir
	merges sync.RWMutex
}

func (d *gatedDir) Create(name string) (vfs.File, error) {
	if strings.HasSuffix(name, sortedSuffix) && !strings.Contains(name, stagedPrefix) {
		d.merges.RLock()
		defer d.merges.RUnlock()
	}
	return d.Dir.Create(name)
}
