package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestParametersOfTypesHeldAsText(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE entry AS (n positive, price numeric(4, 1), note text);
		CREATE TABLE orders (id macaddr8 PRIMARY KEY, first entry); INSERT INTO orders VALUES ('0a00000000000001', (2, 1.5, 'a b'));
		GRANT SELECT ON orders TO PUBLIC; CREATE FUNCTION amount(l entry) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT l.n * l.price'`)
	m.catchUp()
	pin := m.tables.PinHead()
	defer pin.Release()
	for sql, texts := range map[string][]string{
		"SELECT amount($1), $1, to_json($1), first = $1 FROM orders": {`( 2,1.46,"a b")`, "(,,)", "(0,1,x)", "(x,1,x)", "(1,2)"},
		"SELECT id FROM orders WHERE id = $1":                        {"0A-00-00-00-00-00-00-01", "0a00000000000002"},
	} {
		q := must(planner.Live(pin.Snapshot().Catalog(), "authenticated", sql))(t)
		for _, text := range texts {
			want := outcome(m.databaseAnswer("PREPARE p AS " + sql + "; EXECUTE p('" + text + "')"))
			wantEqual(t, sql+" with "+text, outcome(m.run(pin.Snapshot(), q, &text)), want)
		}
	}
}
