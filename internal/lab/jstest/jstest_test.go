package jstest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Tests in other processes read what was built, so a second build must leave it alone.
func TestTheClientIsBuiltOnce(t *testing.T) {
	built := func() os.FileInfo {
		info, err := os.Stat(filepath.Join(Build(t), "dist", ".inputs"))
		testkit.Check(t, err)
		return info
	}
	first, second := built(), built()
	if !second.ModTime().Equal(first.ModTime()) {
		t.Error("the client was built again, though nothing had changed")
	}
}
