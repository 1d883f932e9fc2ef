package spool

import (
	"bytes"
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

func TestPiecesComeBackAndLeaveNoFile(t *testing.T) {
	dir, err := vfs.OpenDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	spools, pieces := []*Spool{New(dir), New(dir)}, map[string]Piece{}
	for i, text := range []string{"one", "two", "three", "four"} {
		if pieces[text], err = spools[i%2].Put([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	var buffer []byte
	for text, piece := range pieces {
		if got, err := piece.Read(&buffer); err != nil || string(got) != text {
			t.Errorf("got %q and %v, want %q", got, err, text)
		}
	}
	if names, err := dir.List(); err != nil || len(names) > 0 {
		t.Errorf("the directory has %v: %v", names, err)
	}
}

func TestDamageIsSeen(t *testing.T) {
	for _, held := range []string{"wrong", "rig"} {
		if _, err := At(bytes.NewReader([]byte(held)), 0, []byte("right")).Read(new([]byte)); !errors.Is(err, ErrDisk) {
			t.Errorf("a file with %q gave %v", held, err)
		}
	}
}
