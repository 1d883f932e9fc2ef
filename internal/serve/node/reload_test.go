package node

import (
	"io/fs"
	"testing"
)

func TestAFailedReloadIsTriedAgainThoughTheFilesLookTheSame(t *testing.T) {
	failure := fs.ErrPermission
	r := &reloaded[int]{paths: []string{t.TempDir()}, load: func() (*int, error) { return new(7), failure }}
	r.look()
	if r.look(); !r.failed.Load() || r.Load() != nil {
		t.Fatal("the load did not fail")
	}
	failure = nil
	if r.look(); r.failed.Load() || r.Load() == nil {
		t.Error("the mended file was not read")
	}
}
