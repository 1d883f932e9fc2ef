package docs

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// inRoot makes a sample start in the repository.
func inRoot(code string) string { return fmt.Sprintf("cd %q\n%s", testkit.Root(), code) }

// relocate gives a free address to each of those that samples name, and returns the first.
func relocate(t *testing.T, sh *doctest.Shell, addresses ...string) string {
	for _, address := range addresses {
		sh.Replace(address, fmt.Sprint("127.0.0.1:", testkit.FreePort(t)))
	}
	return sh.Adapt(addresses[0])
}

// relocateDefaults moves the addresses that a node takes without flags.
func relocateDefaults(t *testing.T, sh *doctest.Shell) {
	relocate(t, sh, "127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402")
	sh.Run("export FANLIGHT_LISTEN=127.0.0.1:7400 FANLIGHT_ADMIN=127.0.0.1:7401 FANLIGHT_PEER=127.0.0.1:7402")
}
