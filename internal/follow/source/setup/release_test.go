package setup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestOldReleasesAreToldWhatToUpgradeTo(t *testing.T) {
	for major, least := range map[int]int{15: 14, 16: 10, 17: 6} {
		if err := (release{major, least - 1}).check(); !errors.Is(err, ErrRelease) || !strings.Contains(err.Error(), fmt.Sprintf("to %d.%d or later", major, least)) {
			t.Errorf("%d.%d gave %v", major, least-1, err)
		}
		if err := errors.Join(release{major, least}.check(), release{18, 0}.check()); err != nil {
			t.Error(err)
		}
	}
}

func TestOnlyKnownMajorReleasesAreAccepted(t *testing.T) {
	for major, want := range map[int]string{14: "too old", 19: "too new"} {
		if err := (release{major, 20}).check(); !errors.Is(err, ErrRelease) || !strings.Contains(err.Error(), want) {
			t.Errorf("%d gave %v", major, err)
		}
	}
}

func TestTheSetupNamesAServerThatForbidsItsPlugin(t *testing.T) {
	server := pgtest.Start(t)
	if _, err := pgtest.Connect(t, server.URL()).Exec(t.Context(), "ALTER SYSTEM SET output_plugin_libraries = test_decoding"); sqlState(err) == stateNoObject {
		t.Skip("this release allows every plugin")
	}
	server.Restart(t)
	if err := Check(t.Context(), server.URL()); err == nil || !strings.Contains(err.Error(), "leaves out pgoutput") {
		t.Errorf("got %v", err)
	}
}
