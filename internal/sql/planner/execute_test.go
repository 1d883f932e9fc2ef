package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestASubscribersTextForExecuteIsBounded(t *testing.T) {
	cat := guarded(t, "hunter2").Catalog()
	live(t, cat, "SELECT shown(repeat('1,', 100) || 1)")
	_, err := planner.Live(cat, "authenticated", "SELECT shown(repeat('1,', 700000) || 1)")
	if err == nil || !strings.Contains(err.Error(), "the limit is 65536") {
		t.Errorf("got %v", err)
	}
}

func TestAnExecuteIsPlannedHoweverLongTheRestHasTaken(t *testing.T) {
	var rules, calls []string
	for i := range 12 {
		rules = append(rules, fmt.Sprintf("SELECT x INTO r FROM items WHERE id = v + %d; IF r = %[1]d THEN RETURN true; END IF;", i))
	}
	for i := range 120 {
		calls = append(calls, fmt.Sprintf("allowed(id + %d)", i))
	}
	cat := sqltest.Open(t, `CREATE TABLE items (id int PRIMARY KEY, x int); GRANT SELECT ON items TO authenticated;
		CREATE FUNCTION by_rule(v int) RETURNS bool LANGUAGE plpgsql STABLE AS $$ DECLARE r int; BEGIN `+strings.Join(rules, " ")+` RETURN false; END $$;
		CREATE FUNCTION allowed(v int) RETURNS bool LANGUAGE plpgsql STABLE AS $$ DECLARE r bool; BEGIN IF by_rule(v) THEN RETURN true; END IF;
			EXECUTE format('SELECT EXISTS (SELECT FROM items WHERE x = %L)', v) INTO r; RETURN r; END $$`).Catalog()
	if _, err := planner.Live(cat, "authenticated", "SELECT "+strings.Join(calls, ", ")+" FROM items"); err != nil && sqlerr.From(err).Code != "54001" {
		t.Error(err)
	}
}
