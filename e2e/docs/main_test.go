// Package docs runs the samples in the README and the docs. A sample is changed only where it must be
// to run beside other tests: in its addresses, and in the size and length of a benchmark.
package docs

import (
	"testing"

	"github.com/fanlight/fanlight/internal/doctest"
	"github.com/fanlight/fanlight/internal/testkit"
)

var (
	program = &testkit.Command{Root: "../.."}
	check   = testkit.Check
)

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

// newShell starts a shell in an empty directory.
func newShell(t *testing.T) *doctest.Shell { return doctest.NewShell(t, program.Path(t)) }

// newClone starts a shell in a copy of the source, with nothing built. What it installs goes elsewhere.
func newClone(t *testing.T) *doctest.Shell {
	sh := newShell(t)
	sh.Set("SOURCE", doctest.Root())
	sh.Set("GOBIN", t.TempDir())
	sh.Run(`mkdir fanlight
		tar -C "$SOURCE" --exclude=.git --exclude=node_modules --exclude=dist --exclude=.fanlight -c . | tar -C fanlight -x
		cd fanlight
		export PATH="$GOBIN:$PATH"`)
	return sh
}
