package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAKeptSessionDoubtsAMembershipThatCameAndWentOnlyIfThatWasAfterTheHead(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for afterHead, want := range map[bool]string{false: "", true: "@clerk"} {
		r := newRig(t, server, true)
		next := NewLookout(r.pool)
		next.Keep(t.Context())
		comeAndGo := func() {
			r.exec("GRANT barred TO clerk", "REVOKE barred FROM clerk")
			next.Keep(t.Context())
		}
		if !afterHead {
			comeAndGo()
			r.findings()
			next.Keep(t.Context())
		}
		r.exec("INSERT INTO notes VALUES (1)")
		head, err := insertPosition(t.Context(), r.owner)
		if check(t, err); afterHead {
			comeAndGo()
		}
		r.Fence = r.fenceFrom(r.account.catalog, head)
		check(t, next.lend(t.Context(), func(w *watch) error {
			r.watch = w
			if got := r.findings(); got != want {
				t.Errorf("found %q, want %q", got, want)
			}
			return nil
		}))
		next.Close()
		r.close()
	}
}
