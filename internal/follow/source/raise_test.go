package source

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestRaiseGivesPostgreSQLsMessage(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'secret'); GRANT SELECT ON notes TO PUBLIC`)
	const define = "CREATE OR REPLACE FUNCTION complain(body text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE %s; END $$"
	for _, raise := range []string{
		`'% is 100%% %, %%%', body, NULL, true`, `'% % % %', ARRAY[1, 2], ROW(1, 'a b'), 1.50, 'a '::char(3)`, `USING MESSAGE = 'no ' || body`,
		`USING MESSAGE = 1 > 0, HINT = 'h'`, `unique_violation`, `SQLSTATE '22012'`, `USING ERRCODE = 'check_violation'`, `USING DETAIL = 'd'`,
	} {
		m.exec(fmt.Sprintf(define, raise))
		_, got := m.answer("SELECT complain(body) FROM notes")
		_, err := m.databaseAnswer("SELECT complain(body) FROM notes")
		if want, ok := errors.AsType[*pgconn.PgError](err); !ok || got == nil || got.Error() != want.Message {
			t.Errorf("RAISE %s: got %v, want %v", raise, got, err)
		}
	}
	m.exec(fmt.Sprintf(define, `'% may not read %', auth.jwt() ->> 'sub', body`))
	m.exec("ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY never ON notes USING (complain(body))")
	if _, err := m.answer("SELECT id FROM notes"); err == nil || err.Error() != "ann may not read <hidden>" {
		t.Errorf("in a policy: got %v, want the claim and not the row's value", err)
	}
}
