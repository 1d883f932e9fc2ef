package image

import (
	"fmt"
	"maps"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

func TestRunsThatAreMergedInPiecesKeepEveryEntry(t *testing.T) {
	const runCount, keys = 3, 400
	dir, want := vfs.NewMemory(), entries{}
	made, err := Pebble{}.Create(dir, prefix)
	check(t, err)
	defer made.Close()
	d, finish := made.(*database), made.Bulk()
	for first := range runCount {
		check(t, made.Write(func(w Writer) error {
			for _, section := range []string{"aaaa", "bbbb"} {
				for n := first; n < keys; n += runCount {
					key := fmt.Sprintf("%s%03d", section, n)
					want[key] = fmt.Sprint(n)
					check(t, w.Set([]byte(key), []byte(want[key])))
					d.noteMark(section, []byte(key))
				}
			}
			return nil
		}))
	}
	if pieces := d.runs["aaaa"].pieces("aaaa"); len(pieces) != keys/pieceMarks {
		t.Fatalf("a section has %d pieces", len(pieces))
	}
	check(t, finish(nil))
	made.Close()
	if got, err := reopenAndRead(dir); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %d entries of %d, or other ones: %v", len(got), len(want), err)
	}
}
