package source

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// No stream runs, which stands for the moment before the reader's next pass.
func TestAnUpdateRightAfterItsKeyIsDropped(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	m.exec("ALTER TABLE notes DROP CONSTRAINT notes_pkey")
	_, err := pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "UPDATE notes SET id = 2")
	testkit.KnownBug(t, "postgres-10", err)
}

// These have no peers to tell them to wait.
func TestNodesThatLogInAtOnceStayWithinEightConnections(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.likeAnOwner()
	owner := pgtest.Connect(t, m.ownerURL)
	must(owner.Exec(t.Context(), "SELECT pg_advisory_lock(1)"))(t)
	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	const tooMany = 9
	for range tooMany {
		s := open(t, Config{URL: m.engineURL})
		nodes.Go(func() {
			_ = s.conns.With(ctx, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, "SET lock_timeout = 0; SELECT pg_advisory_lock(1)") // A statement that is slow.
				return err
			})
		})
	}
	var held int
	eventually(t, "all nodes to have logged in", func() bool {
		check(t, owner.QueryRow(ctx, countEngine).Scan(&held))
		return held >= tooMany
	})
	testkit.KnownBug(t, "promises-4", fmt.Errorf("the nodes hold %d connections", held))
}

func TestABusyTableWithoutAKeyIsPublished(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE busy (n int)")
	must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "BEGIN; SELECT FROM busy"))(t)
	m.copy()
	var waits error
	if m.table("busy").Publication == "" {
		waits = errors.New("it waits for a moment in which no query uses it")
	}
	testkit.KnownBug(t, "known-48", waits)
}

// The node's transaction is past its last look for waiters.
func TestAGrantInTheMomentOfTheNodesOwn(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	node := pgtest.Connect(t, m.engineURL)
	must(node.Exec(t.Context(), "BEGIN"))(t)
	eventually(t, "the node's grants", func() (done bool) {
		check(t, node.QueryRow(t.Context(), "SELECT fanlight.regain_access()").Scan(&done))
		return done
	})
	outcome := m.waitingStatement("GRANT USAGE ON SCHEMA fanlight TO PUBLIC")
	must(node.Exec(t.Context(), "COMMIT"))(t)
	testkit.KnownBug(t, "known-58", <-outcome)
}

// One position stands for both changes, so it places no row.
func TestAColumnThatIsDroppedAndAddedAgainNeedsNoCopy(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), "CREATE TABLE t (id int PRIMARY KEY, a int)")
	m.catchUp()
	m.exec("INSERT INTO t VALUES (1); ALTER TABLE t DROP a; ALTER TABLE t ADD a int; INSERT INTO t VALUES (2)")
	var copied error
	if countOps(m.verify(), entry.Truncate) > 0 {
		copied = errors.New("the table was copied")
	}
	testkit.KnownBug(t, "record-two-changes-copy-table", copied)
}

// The node's transaction has passed the check, and is then held up for most of a restore.
func TestANodeThatIsHeldUpCallsNoFunctionOfAnothers(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), planter+"; RESET ROLE; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO planter")
	check(t, m.source.conns.With(t.Context(), func(session *pgx.Conn) error {
		must(session.Exec(t.Context(), "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = 0"))(t)
		m.exec(`DROP SCHEMA fanlight CASCADE; CREATE SCHEMA fanlight; SET ROLE planter;
			CREATE FUNCTION fanlight.check_strangers() RETURNS int8 LANGUAGE sql RETURN nextval('own.calls')`)
		_, err := session.Exec(t.Context(), "SELECT fanlight.check_strangers() FROM pg_am; ROLLBACK")
		return err
	}))
	var ran error
	if m.ask("SELECT concat(is_called) FROM own.calls") == "t" {
		ran = errors.New("another role's function ran as the nodes' role")
	}
	testkit.KnownBug(t, "known-25", ran)
}
