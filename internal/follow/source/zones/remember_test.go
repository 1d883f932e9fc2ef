package zones

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAnAnswerIsSharedOnlyWithinAnInstallationThatTestsNamed(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(testkit.ZonesVariable, dir)
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	truth, err := Survey(t.Context(), conn)
	testkit.Check(t, err)
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	if err != nil || len(files) != 1 {
		t.Fatalf("the survey left %q: %v", files, err)
	}
	if kept, err := os.ReadFile(files[0]); string(kept) != truth || err != nil {
		t.Fatalf("the file has %q, want %q: %v", kept, truth, err)
	}

	const planted = "asia/dubai 0 0 0\n"
	testkit.Check(t, os.WriteFile(files[0], []byte(planted), 0o600))
	if got, err := Survey(t.Context(), pgtest.Connect(t, pgtest.Start(t).URL())); got != planted || err != nil {
		t.Errorf("a second server was surveyed: %v", err)
	}
	if got, err := Resurvey(t.Context(), lendOnly(conn), truth); got != truth || err != nil {
		t.Errorf("a later survey gave %q: %v", got, err)
	}
	for _, c := range []struct {
		dir, installation string
		kept              bool
	}{{dir, "another", true}, {dir, "", false}, {"", "another", false}} {
		t.Setenv(testkit.ZonesVariable, c.dir)
		_, err := conn.Exec(t.Context(), "SELECT set_config('fanlight_test.installation', $1, false)", c.installation)
		testkit.Check(t, err)
		if file, err := answerFile(t.Context(), conn); file == files[0] || (file != "") != c.kept || err != nil {
			t.Errorf("%+v has the file %q: %v", c, file, err)
		}
	}
}
