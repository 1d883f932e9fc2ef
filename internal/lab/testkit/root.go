package testkit

import (
	"os"
	"path/filepath"
)

// A test starts in its package's directory, and may leave it. The paths of source files are no help under -trimpath.
var packageDir, _ = os.Getwd()

// Root is the directory of the repository.
func Root() string {
	for dir := packageDir; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	panic("tests must start inside the repository, and this one started in " + packageDir)
}
