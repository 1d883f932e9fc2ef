package e2e

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/local"
)

func TestTheStandInRefusesToLeaveTablesOut(t *testing.T) {
	t.Parallel()
	db := startDatabase(t, local.Config{Nodes: 1}).DB
	if _, err := setup.Install(t.Context(), db, setup.Options{LeaveOut: []string{"public.cards"}}); err == nil || !strings.Contains(err.Error(), "--leave-out") {
		t.Errorf("got %v, want an error that names the flag", err)
	}
	fanlight(t, "setup", "--db", db, "--leave-out", "public.cards").exits(t, 1)
	fanlight(t, "setup", "--db", db, "--leave-out", "").exits(t, 0)
}
