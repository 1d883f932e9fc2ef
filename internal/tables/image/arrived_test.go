package image

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// inFiles makes an image of several files. Each call gives those the same names and sizes, and other contents.
func inFiles(t *testing.T) Image {
	made, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	t.Cleanup(made.Close)
	for n := range 6 {
		noise := make([]byte, 20<<10)
		_, _ = rand.Read(noise)
		check(t, made.Write(func(w Writer) error { return w.Set(fmt.Append(nil, n), noise) }))
	}
	return made
}

func sendFor(t *testing.T, source Image, disk vfs.Dir) *bytes.Buffer {
	arrived, err := Arrived(disk)
	sent := new(bytes.Buffer)
	check(t, errors.Join(err, source.Send(sent, arrived...)))
	return sent
}

// finishTransfer gives the bytes that it took.
func finishTransfer(t *testing.T, source Image, disk vfs.Dir) int {
	sent := sendFor(t, source, disk)
	size := sent.Len()
	target, err := Pebble{}.Receive(disk, "again-", sent)
	check(t, err)
	defer target.Close()
	want, _ := read(source)
	left, _ := Arrived(disk)
	if got, err := read(target); err != nil || len(got) != 6 || !maps.Equal(got, want) || len(left) > 0 {
		t.Fatalf("got %d other entries and %v, and %q is left", len(got), err, left)
	}
	return size
}

func TestATransferResumesOnlyWithTheSameFiles(t *testing.T) {
	t.Parallel()
	source, disk := inFiles(t), vfs.NewMemory()
	whole := sendFor(t, source, disk).Len()
	for range 2 {
		if _, err := (Pebble{}).Receive(disk, prefix, io.LimitReader(sendFor(t, source, disk), int64(whole*2/5))); err == nil {
			t.Fatal("a part was taken")
		}
	}
	if same, other := finishTransfer(t, source, disk.Clone()), finishTransfer(t, inFiles(t), disk); same > whole*2/5 || other < whole*9/10 {
		t.Errorf("of %d bytes, the same peer sent %d more, and another %d", whole, same, other)
	}
}

func TestAPeerWithOtherFilesSpeaksAfterEachThatItCompares(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMemory()
	first := sendFor(t, inFiles(t), disk)
	_, cut := Pebble{}.Receive(disk, prefix, io.LimitReader(first, int64(first.Len()-1)))
	arrived, err := Arrived(disk)
	if cut == nil || err != nil || len(arrived) < 6 {
		t.Fatalf("%v left %q: %v", cut, arrived, err)
	}
	second := sendFor(t, inFiles(t), disk)
	for range 6 {
		if line, _ := second.ReadBytes('\n'); !bytes.HasSuffix(line, []byte(" "+noMatch+"\n")) {
			t.Fatalf("it was silent until %q", line)
		}
	}
}

func TestATransferResumesAfterEveryPowerCut(t *testing.T) {
	t.Parallel()
	source, rng := inFiles(t), mathrand.New(mathrand.NewPCG(1, 2))
	sent := sendFor(t, source, vfs.NewMemory()).Bytes()
	for calls := 0; ; calls++ {
		disk := vfs.NewMemory()
		disk.FailAfter(calls)
		target, err := Pebble{}.Receive(disk, prefix, bytes.NewReader(sent))
		if err == nil {
			target.Close()
			return
		}
		finishTransfer(t, source, disk.PowerCut(rng))
	}
}
