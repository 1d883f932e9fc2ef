package e2e

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// An error that no row needs stays unraised while rows change, and comes at the commit that needs it.
func TestLiveErrorsComeWhenPostgreSQLsDo(t *testing.T) {
	t.Parallel()
	c := newComparison(t, pgtest.Start(t).URL(), `
		CREATE TABLE nums (id int PRIMARY KEY, x int); INSERT INTO nums VALUES (1, 1), (2, 2), (3, 2);
		CREATE FUNCTION inverses() RETURNS TABLE (id int, n int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT id, 6 / x FROM nums $$;
		GRANT SELECT ON nums TO authenticated`)
	for _, sql := range []string{
		"SELECT lag(x, 1, (SELECT n.id FROM nums n WHERE n.x = nums.x)) OVER (ORDER BY id) FROM nums ORDER BY id",
		"SELECT lag(x, 1, 6 / x) OVER (ORDER BY id), sum(6 / x) FILTER (WHERE x <> 0) OVER (ORDER BY id) FROM nums ORDER BY id",
		"SELECT n FROM inverses() WHERE id = 1",
	} {
		c.watch(sqlgen.User{Role: "authenticated", Claims: `{"role": "authenticated"}`}, sqlgen.Query{SQL: sql, Ordered: true})
	}
	for _, sql := range []string{
		"",
		"UPDATE nums SET x = 3 WHERE id = 1",
		"UPDATE nums SET x = 5 WHERE id = 3",
		"DELETE FROM nums WHERE id = 1",
		"INSERT INTO nums VALUES (4, 5), (5, 0)",
		"DELETE FROM nums WHERE id = 2",
	} {
		c.step(sql)
	}
}
