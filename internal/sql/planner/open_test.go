package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestHiddenValuesDecideNoOrderOfAListThatIsTakenApart(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE staff (id int PRIMARY KEY, salary int, name text);
		INSERT INTO staff SELECT n, n, chr(96 + n) FROM generate_series(1, 8) n;
		CREATE FUNCTION names() RETURNS SETOF text LANGUAGE sql STABLE SECURITY DEFINER AS $$
			SELECT e ->> 'name' FROM jsonb_array_elements((SELECT jsonb_agg(staff) FROM staff)) e $$`)
	before := outcome(db, "SELECT * FROM names()")
	db.Exec("UPDATE staff SET salary = 9 - salary")
	var wrong error
	if after := outcome(db, "SELECT * FROM names()"); after != before {
		wrong = fmt.Errorf("the salaries turned %q into %q", before, after)
	}
	testkit.KnownBug(t, "query-definer-order-ranks-hidden-value", wrong)
}
