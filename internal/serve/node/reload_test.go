package node

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAFailedReloadIsTriedAgainThoughTheFilesLookTheSame(t *testing.T) {
	failure := fs.ErrPermission
	r := &reloaded[int]{
		read:  func() ([]textfile.File, error) { return nil, failure },
		parse: func([]textfile.File) (*int, error) { return new(7), nil },
	}
	r.look()
	if r.look(); !r.failed.Load() || r.Load() != nil {
		t.Fatal("the load did not fail")
	}
	failure = nil
	r.look()
	if r.look(); r.failed.Load() || r.Load() == nil {
		t.Error("the mended file was not read")
	}
}

func TestAListOfTheSameSizeAndTimeIsLoaded(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "queries.sql")
	for _, path := range []string{file, dir} {
		list := allowedAt(path)
		for _, role := range []string{"staff", "admin"} {
			testkit.Check(t, os.WriteFile(file, []byte("-- @roles "+role+"\nSELECT 1"), 0o600))
			testkit.Check(t, os.Chtimes(file, time.Unix(1, 0), time.Unix(1, 0)))
			list.look()
			list.look()
			if _, allowed := list.Load().Find("staff", "SELECT 1"); allowed != (role == "staff") {
				t.Errorf("a query for %s is allowed for staff: %t", role, allowed)
			}
		}
	}
}
