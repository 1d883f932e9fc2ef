package primary

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func connect(t *testing.T, db *DB) *Session {
	s, err := db.Connect(Client{User: Superuser})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func open(t *testing.T, dir vfs.Dir) *DB {
	db, err := Open(dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func number(t *testing.T, s *Session, sql string) int64 {
	t.Helper()
	result, err := s.Exec(sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return result.Rows[0].Value(result.Output[0]).Int()
}

// Each of these transactions keeps the sum of the balances, in whatever order they lock rows.
var transfers = []string{
	`BEGIN; UPDATE accounts SET balance = balance - 3 WHERE id = %[1]d; UPDATE accounts SET balance = balance + 3 WHERE id = %[2]d`,
	`BEGIN; UPDATE accounts SET balance = balance + 1; UPDATE accounts SET balance = balance - 12 WHERE id = %[1]d AND %[2]d >= 0`,
	`BEGIN; WITH gone AS (DELETE FROM accounts WHERE id = %[1]d RETURNING *) INSERT INTO accounts (id, balance, code) SELECT id, balance, code + %[2]d * 100 FROM gone`,
	`BEGIN; INSERT INTO accounts (id, balance) VALUES (%[1]d, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 5;
	 SAVEPOINT s; UPDATE accounts SET balance = 0 WHERE id = %[2]d; ROLLBACK TO s; UPDATE accounts SET balance = balance - 5 WHERE id = %[2]d`,
	`BEGIN; ALTER TABLE accounts ADD COLUMN extra int DEFAULT %[1]d; UPDATE accounts SET extra = %[2]d WHERE id = 1; ALTER TABLE accounts DROP COLUMN extra`,
}

func TestConcurrentTransactionsLoseNothing(t *testing.T) {
	dir := vfs.NewMemory()
	db := open(t, dir)
	reader := connect(t, db)
	number(t, reader, `
		CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, code bigint UNIQUE);
		INSERT INTO accounts SELECT g, 100, g FROM generate_series(0, 11) g;
		CREATE TABLE commits (n int); INSERT INTO commits VALUES (0) RETURNING n`)
	var committed atomic.Int64
	var writers errgroup.Group
	for seed := range uint64(6) {
		s, rng := connect(t, db), rand.New(rand.NewPCG(seed, 1))
		writers.Go(func() error {
			for range 60 {
				script := fmt.Sprintf(transfers[rng.IntN(4*len(transfers)-3)/4], rng.IntN(12), rng.IntN(12))
				_, err := s.Exec(script + "; UPDATE commits SET n = n + 1; COMMIT")
				if errors.Is(err, lock.ErrDeadlock) {
					_, err = s.Exec("ROLLBACK")
				} else {
					committed.Add(1)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", script, err)
				}
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- writers.Wait() }()
	const total = "SELECT sum(balance) + count(*) FROM accounts"
	for len(done) == 0 {
		if got := number(t, reader, total); got != 1212 {
			t.Fatalf("a reader saw a total of %d", got)
		}
		time.Sleep(time.Millisecond)
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	s := connect(t, open(t, dir.PowerCut(nil)))
	if sum, count := number(t, s, total), number(t, s, "SELECT n FROM commits"); sum != 1212 || count != committed.Load() || count == 0 {
		t.Errorf("recovered a total of %d and %d commits, want 1212 and %d", sum, count, committed.Load())
	}
}

// These statements race over few keys, and often fail. Each takes three small numbers.
var races = []string{
	"INSERT INTO parent VALUES ($1, $2, 'N' || $3::int)",
	"INSERT INTO parent VALUES ($1, $2, 'n' || $3::int) ON CONFLICT (id) DO UPDATE SET code = excluded.code",
	"UPDATE parent SET id = $2 WHERE id = $1 OR code = $3",
	"UPDATE parent SET code = $2, name = 'n' || $3::int WHERE id = $1",
	"DELETE FROM parent WHERE id IN ($1, $2) AND code <> $3",
	"INSERT INTO child VALUES ($1, $2), ($3, $2) ON CONFLICT DO NOTHING",
	"UPDATE child SET parent = $2 WHERE id = (SELECT id FROM child WHERE id IN ($1, $3) LIMIT 1 FOR UPDATE SKIP LOCKED)",
	"INSERT INTO note SELECT code FROM parent WHERE id IN ($1, $2, $3)",
	"DELETE FROM note WHERE code IN ($1, $2, $3)",
}

func TestConstraintsHoldUnderRaces(t *testing.T) {
	db := open(t, vfs.NewMemory())
	reader := connect(t, db)
	const violations = `SELECT
		(SELECT 3 * count(*) - count(DISTINCT id) - count(DISTINCT code) - count(DISTINCT lower(name)) FROM parent) +
		(SELECT count(*) FROM child WHERE parent NOT IN (SELECT id FROM parent)) +
		(SELECT count(*) FROM note WHERE code NOT IN (SELECT code FROM parent))`
	number(t, reader, `
		CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, name text); CREATE UNIQUE INDEX ON parent (lower(name));
		CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE note (code int REFERENCES parent (code) DEFERRABLE INITIALLY DEFERRED);`+violations)
	start := db.Store().Head()
	var writers errgroup.Group
	for seed := range uint64(6) {
		s, rng := connect(t, db), rand.New(rand.NewPCG(seed, 2))
		writers.Go(func() error {
			for range 300 {
				if err := race(s, rng); err != nil {
					return err
				}
				if result, err := s.Exec(violations); err != nil || result.Rows[0].Value(result.Output[0]).Int() != 0 {
					return errors.Join(errors.New("a constraint is violated"), err)
				}
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil || db.Store().Head() == start {
		t.Fatalf("from %s to %s: %v", start, db.Store().Head(), err)
	}
}

// race runs one transaction. A violated constraint, a deadlock or a serialization failure is no error.
func race(s *Session, rng *rand.Rand) error {
	key := func() string { return strconv.Itoa(rng.IntN(8)) }
	_, err := s.Exec([]string{"BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}[rng.IntN(3)])
	for n := rng.IntN(3); n >= 0 && err == nil; n-- {
		_, err = s.Exec(races[rng.IntN(len(races))], key(), key(), key())
		runtime.Gosched()
	}
	_, endErr := s.Exec("COMMIT")
	if err = cmp.Or(err, endErr); err != nil && !slices.Contains([]sqlerr.Code{"23", "40"}, sqlerr.From(err).Code[:2]) {
		return err
	}
	return nil
}

// hooked connects a session in which each call of hook() has another session run what next returns.
func hooked(t *testing.T, db *DB, next func() string) *Session {
	s, other := connect(t, db), connect(t, db)
	s.tx = txn.New(db.shared, hookedHost{host{s}, func() { number(t, other, next()+"; SELECT 1") }})
	return s
}

// overtaken is hooked with some statements for the first call only.
func overtaken(t *testing.T, db *DB, sql string) *Session {
	return hooked(t, db, func() string {
		defer func() { sql = "SELECT 1" }()
		return sql
	})
}

func TestAVolatileFunctionSeesTheCommitThatOvertookItsStatement(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE items (n int); INSERT INTO orders VALUES (1, 0)", "",
		"CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM items'", "")
	s := overtaken(t, db, "INSERT INTO items VALUES (1); UPDATE orders SET n = 1")
	if got := number(t, s, "UPDATE orders SET n = total() WHERE hook() RETURNING n"); got != 1 {
		t.Errorf("the total is %d, want 1", got)
	}
}

// crowd has eight sessions run a transaction 50 times each. None may fail.
func crowd(t *testing.T, db *DB, statements ...string) {
	t.Helper()
	var writers errgroup.Group
	for range 8 {
		s := connect(t, db)
		writers.Go(func() error {
			for _, sql := range slices.Repeat(slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"}), 50) {
				if _, err := s.Exec(sql); err != nil {
					return fmt.Errorf("%s: %w", sql, err)
				}
				runtime.Gosched()
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestConcurrentTotalsMissNoItem(t *testing.T) {
	for _, store := range []string{
		"UPDATE orders SET n = total(id) WHERE id = 1",
		"UPDATE orders SET n = total(1)",
		"INSERT INTO orders VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = total(1)",
		"WITH locked AS (SELECT total(id) AS n FROM orders FOR UPDATE) UPDATE orders SET n = locked.n FROM locked",
	} {
		db := open(t, vfs.NewMemory())
		expect(t, db, "CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 0); CREATE TABLE items (o int); CREATE TABLE seen (n int)", "",
			"CREATE FUNCTION total(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM items WHERE o = $1'", "")
		crowd(t, db, "INSERT INTO items VALUES (1)", store, "INSERT INTO seen SELECT n FROM orders")
		if got := number(t, connect(t, db), "SELECT count(DISTINCT n) FROM seen"); got != 400 {
			t.Errorf("%s stored %d different totals, want 400", store, got)
		}
	}
}

func TestThoseWhoShareAKeyThroughAnOuterJoinMayAllUpdateItsRow(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (1, 0)", "")
	crowd(t, db, "SELECT t.id FROM t LEFT JOIN u ON u.id = t.n FOR KEY SHARE OF t", "UPDATE t SET n = n + 1")
	expect(t, db, "SELECT n FROM t", "400")
}

func TestAStatementThatRunsAgainHoldsOnlyItsOwnRows(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (id int PRIMARY KEY, code text, n int); INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0)", "")
	s := overtaken(t, db, "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9")
	if id := number(t, s, "BEGIN; UPDATE t SET n = 1 WHERE code = 'a' AND hook() RETURNING id"); id != 2 {
		t.Fatalf("row %d was updated, want 2", id)
	}
	if number(t, connect(t, db), "WITH free AS (SELECT id FROM t FOR UPDATE SKIP LOCKED) SELECT count(*) FROM free") != 1 {
		t.Error("the other row is locked too")
	}
}

func TestSkipLockedKeepsARowThatOthersOnlyShare(t *testing.T) {
	db := open(t, vfs.NewMemory())
	s, other := connect(t, db), connect(t, db)
	number(t, s, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1) RETURNING id")
	number(t, other, "BEGIN; SELECT id FROM t FOR SHARE")
	if number(t, s, "WITH shared AS (SELECT id FROM t FOR SHARE SKIP LOCKED) SELECT count(*) FROM shared") != 1 {
		t.Error("the row was skipped")
	}
}

// A second attempt would also find row 1.
func TestALockedKeyAndAnotherRowsDeleteMakeNoStatementRunAgain(t *testing.T) {
	for _, locks := range []string{"INSERT INTO child VALUES (2)", "SELECT id FROM parent WHERE id = 2 FOR UPDATE"} {
		db := open(t, vfs.NewMemory())
		expect(t, db, "CREATE TABLE parent (id int PRIMARY KEY, n int); CREATE TABLE child (parent int REFERENCES parent); INSERT INTO parent VALUES (1, 5), (2, 0), (3, 1)", "")
		s := overtaken(t, db, locks+"; UPDATE parent SET n = 5 - n WHERE id < 3; DELETE FROM parent WHERE id = 3")
		if number(t, s, "UPDATE parent SET n = 100 WHERE n = 0 AND hook(); SELECT count(*) FROM parent WHERE n = 100") != 0 {
			t.Errorf("after %s, the update ran again", locks)
		}
	}
}

func TestAStatementWhoseRowsKeepBeingReplacedEnds(t *testing.T) {
	const replace = `WITH gone AS (DELETE FROM jobs WHERE id IN (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) RETURNING *) INSERT INTO jobs SELECT id, n + 1 FROM gone`
	for others, want := range map[string]string{replace: "", replace + "; INSERT INTO jobs DEFAULT VALUES": "40001"} {
		db := open(t, vfs.NewMemory())
		expect(t, db, "CREATE TABLE jobs (id serial PRIMARY KEY, n int DEFAULT 0); INSERT INTO jobs (n) SELECT generate_series(1, 20)", "")
		s, got := hooked(t, db, func() string { return others }), ""
		if _, err := s.Exec("SET statement_timeout = '1min'; UPDATE jobs SET n = 0 WHERE (SELECT hook())"); err != nil {
			got = string(sqlerr.From(err).Code)
		}
		if got != want {
			t.Errorf("beside %s: got %q, want %q", others, got, want)
		}
	}
}

// Two sessions take turns so that one of them always holds a lock that the statement needs.
func TestAStatementThatNeedsTwoBusyLocksGetsItsTurn(t *testing.T) {
	for sql, holds := range map[string]string{
		"DELETE FROM parent":                      "UPDATE parent SET n = 1",
		"ALTER SEQUENCE child_id_seq INCREMENT 2": "ALTER TABLE other ALTER n SET DEFAULT 1",
	} {
		synctest.Test(t, func(t *testing.T) {
			db := open(t, vfs.NewMemory())
			holder, sharer, waiter := connect(t, db), connect(t, db), connect(t, db)
			number(t, holder, `CREATE TABLE parent (id int PRIMARY KEY, n int); CREATE TABLE other (n int);
				CREATE TABLE child (id serial, parent int REFERENCES parent ON DELETE CASCADE); INSERT INTO parent VALUES (1, 0) RETURNING id`)
			run := func(s *Session, sql string) {
				if _, err := s.Exec(sql); err != nil && !slices.Contains([]string{"55P03", "23503"}, string(sqlerr.From(err).Code)) {
					t.Errorf("%s: %v", sql, err)
				}
				synctest.Wait()
			}
			const begin = "BEGIN; SET LOCAL lock_timeout = 10; "
			run(holder, begin+holds)
			done := make(chan error, 1)
			go func() {
				_, err := waiter.Exec(sql)
				done <- err
			}()
			synctest.Wait()
			for range 5 {
				run(sharer, begin+"INSERT INTO child (parent) VALUES (1)")
				run(holder, "COMMIT")
				run(holder, begin+holds)
				run(sharer, "COMMIT")
			}
			if len(done) == 0 {
				t.Errorf("%s still waits", sql)
			}
			run(holder, "COMMIT")
			if err := <-done; err != nil {
				t.Errorf("%s: %v", sql, err)
			}
		})
	}
}

// hookedHost adds the SQL function hook, which is true.
type hookedHost struct {
	host
	hook func()
}

func (h hookedHost) Function(name string, args []value.Type) *builtin.Func {
	if name != "hook" {
		return h.host.Function(name, args)
	}
	return &builtin.Func{Name: name, Result: boolean, Volatile: true, Eval: func([]value.Value) (value.Value, error) {
		h.hook()
		return value.True, nil
	}}
}
