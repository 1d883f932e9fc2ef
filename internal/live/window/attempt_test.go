package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var attemptSchema = []string{
	`CREATE TABLE quotas (team int, slot int, amount text, PRIMARY KEY (team, slot))`,
	`CREATE TABLE docs (id int PRIMARY KEY, team int)`,
	`INSERT INTO docs SELECT n, n % 5 FROM generate_series(1, 40) n`,
	`GRANT SELECT ON quotas, docs TO authenticated`,
	`CREATE FUNCTION quota(wanted int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN
		RETURN (SELECT sum(amount::int) FROM quotas WHERE team = wanted);
		EXCEPTION WHEN invalid_text_representation THEN RETURN -1; END $$`,
	`CREATE FUNCTION is_listed(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
		RETURN wanted = ANY (ARRAY(SELECT amount::int FROM quotas WHERE slot = 0));
		EXCEPTION WHEN OTHERS THEN RETURN false; END $$`,
	`CREATE FUNCTION has_slot(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
		RETURN EXISTS (SELECT FROM quotas WHERE team = wanted AND slot = (auth.jwt() ->> 'sub')::int);
		EXCEPTION WHEN OTHERS THEN RETURN false; END $$`,
	`ALTER TABLE docs ENABLE ROW LEVEL SECURITY`,
}

// Subqueries in protected blocks start to fail, and stop again.
func TestCaughtErrorsFollowTheRows(t *testing.T) {
	for seed, policy := range []string{"true", "quota(team) > 1", "quota(team) = -1", "is_listed(team)", "NOT is_listed(team)", "has_slot(team)"} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(seed), 4))
			h := newHarness(t, append(slices.Clone(attemptSchema), `CREATE POLICY p ON docs USING (`+policy+`)`)...)
			for _, sql := range []string{"SELECT id, quota(team) FROM docs", "SELECT count(*) FROM docs", "SELECT id FROM docs WHERE quota(team) < 0 ORDER BY id LIMIT 3"} {
				h.open(user(1), sql)
				h.open(sqlgen.User{Role: "authenticated", Claims: `{"sub": "nobody"}`}, sql)
			}
			for range 50 {
				team := r.IntN(5)
				h.commit(pick(r, fmt.Sprintf("DELETE FROM quotas WHERE team = %d", team), fmt.Sprintf("UPDATE docs SET team = %d WHERE id = %d", team, r.IntN(40)), "SELECT 1"),
					fmt.Sprintf("INSERT INTO quotas VALUES (%d, %d, '%s') ON CONFLICT (team, slot) DO UPDATE SET amount = excluded.amount", r.IntN(5), r.IntN(2), pick(r, "1", "2", "3", "4", "x")))
			}
			if len(h.held) != 6 {
				t.Errorf("only %d subscriptions are left", len(h.held))
			}
			h.closeAll()
		})
	}
}

func TestNoHandlerCatchesALimit(t *testing.T) {
	h := newHarness(t, append(slices.Clone(attemptSchema),
		`CREATE FUNCTION spin(n int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN LOOP n := 1 - n; END LOOP; END $$`,
		`CREATE FUNCTION toil(n int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
			FOR i IN 1..90000 LOOP FOR j IN 1..90000 LOOP n := (n + j) % 7; END LOOP; END LOOP; RETURN n > 0; END $$`,
		`CREATE FUNCTION endures(n int, kind int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
			RETURN CASE kind WHEN 0 THEN spin(n) WHEN 1 THEN toil(n) ELSE (SELECT count(*) > n FROM generate_series(n, 2000000000)) END;
			EXCEPTION WHEN OTHERS OR program_limit_exceeded OR query_canceled THEN RETURN true; END $$`,
		`CREATE POLICY p ON docs USING (id < 3 OR endures(id, 0))`)...)
	h.config.Time, h.config.ExaminedRows = 100*time.Millisecond, 1000
	for sql, limit := range map[string]string{
		"SELECT endures(id, 1) FROM docs WHERE id = 1": "computes for longer than",
		"SELECT endures(id, 2) FROM docs WHERE id = 1": "reads more than the limit",
	} {
		if r := h.try(user(1), sqlgen.Query{SQL: sql}); r.err == nil || sqlerr.From(r.err).Code != sqlerr.ProgramLimitExceeded || !strings.Contains(r.err.Error(), limit) {
			t.Errorf("%s: got %v, want %q", sql, r.err, limit)
		}
	}
	h.config.Time = 0
	if r := h.try(user(1), sqlgen.Query{SQL: "TABLE docs"}); r.err == nil || !strings.Contains(r.err.Error(), "limit of 100000 rounds") {
		t.Errorf("an endless loop in a policy gave %v", r.err)
	}
	h.closeAll()
}
