package kotlintest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The build takes warnings for errors, so this is also the lint and the check of types.
func TestTheManualsSampleCompiles(t *testing.T) {
	Command(t, "Jobs")
	example, err := os.ReadFile(filepath.Join(string(project), "test", "Example.kt"))
	testkit.Check(t, err)
	if sample := doctest.Open(t, "docs/guide/kotlin.md").Take("class Jobs"); !strings.Contains(string(example), sample) {
		t.Errorf("Example.kt lacks the manual's sample:\n%s", sample)
	}
}
