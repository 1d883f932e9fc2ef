package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func init() { spareFirstBytes = 200 }

func TestASortOfMoreThanItsUserMayHoldIsAnswered(t *testing.T) {
	for _, key := range []string{"", "PRIMARY KEY"} {
		h, r := newHarness(t, `CREATE TABLE logs (id int `+key+`, kind int, n int, body text)`, `GRANT SELECT ON logs TO authenticated`,
			`INSERT INTO logs SELECT n, n % 2, n * 37 % 101, repeat(md5(n::text), 8) FROM generate_series(1, 1500) n`), rand.New(rand.NewPCG(1, 1))
		h.config.HeldBytes = 96 << 10
		for _, sql := range []string{
			`SELECT id FROM logs ORDER BY md5(body) LIMIT 5`,
			`SELECT id, body FROM logs WHERE kind = 1 ORDER BY n * 3 - id DESC LIMIT 3 OFFSET 2`,
			`SELECT kind FROM logs ORDER BY kind + 1 LIMIT 4`,
			`SELECT * FROM logs ORDER BY kind LIMIT 4`,
			`SELECT * FROM logs LIMIT 2`,
		} {
			h.open(user(1), sql)
		}
		for step := range 10 {
			h.commit(fmt.Sprintf(`UPDATE logs SET n = %d, kind = 1 - kind WHERE id %% 41 = %d`, r.IntN(200), step),
				fmt.Sprintf(`DELETE FROM logs WHERE id < %d OR md5(body) < '0%x'`, 9*step, step/2),
				fmt.Sprintf(`INSERT INTO logs VALUES (%d, -1, 0, 'new')`, 9*step-1))
		}
		if len(h.held) != 5 || h.config.Counts.Rebuilds.Load() > 0 {
			t.Errorf("%d queries are left, after %d rebuilds", len(h.held), h.config.Counts.Rebuilds.Load())
		}
		h.closeAll()
	}
}

func TestASortThatOutgrowsWhatItsUserMayHoldGoesOn(t *testing.T) {
	h := newHarness(t, `CREATE TABLE logs (n int)`, `GRANT SELECT ON logs TO authenticated`)
	h.config.HeldBytes = 64 << 10
	top := h.open(user(1), `SELECT n FROM logs ORDER BY n % 1000 DESC, n LIMIT 2`)
	h.commit(`INSERT INTO logs SELECT generate_series(1, 3000)`)
	top.want(t, "999", "1999")
	h.closeAll()
}
