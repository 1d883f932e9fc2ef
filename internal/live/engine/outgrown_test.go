package engine

import (
	"fmt"
	"testing"
	"time"
)

// newOutgrown has a client with the notes as its first subscription, and as its second a count that could no longer start.
func newOutgrown(t *testing.T, commits int) (*harness, *client) {
	h := newNotes(t, time.Hour)
	h.engine.windows.ExaminedRows = 1000
	c := h.connect(ann(`"theme": 1`))
	c.subscribe(myNotes)
	c.subscribe(`SELECT count(*) > 0 FROM numbers WHERE md5(n::text || (auth.jwt() ->> 'sub')) <> ''`)
	for i := range commits {
		h.commit(fmt.Sprintf(`INSERT INTO numbers SELECT generate_series(%d, %d)`, 100*i, 100*i+99))
	}
	c.want(2, "initial f", "update t")
	return h, c
}

func TestAQueryThatHasOutgrownAResumeCostsTheOthersNoStep(t *testing.T) {
	for statement, want := range map[string]string{
		`DELETE FROM numbers WHERE n = 0`: "54000",
		`TRUNCATE numbers`:                "expired f",
	} {
		h, c := newOutgrown(t, 100)
		c.disconnect()
		h.commit(`INSERT INTO notes VALUES (2, 1)`)
		h.commit(statement)
		h.commit(`INSERT INTO notes VALUES (3, 1)`)
		c.resume()
		c.want(1, "initial 1", "update 1 2", "update 1 2 3")
		c.want(2, "initial f", "update t", "stale t", want)
	}
}

func TestAQueryThatHasOutgrownAStartOutlivesARefreshAndAResume(t *testing.T) {
	h, c := newOutgrown(t, 10)
	c.session.Reidentify(ann(`"theme": 2`))
	c.subscribe(`SELECT 1`)
	c.disconnect()
	h.commit(`TRUNCATE numbers`)
	c.resume()
	c.want(2, "initial f", "update t", "update f")
}

func TestAQueryThatHasOutgrownAStartOutlivesAnIndexAndAnothersFailure(t *testing.T) {
	h, c := newOutgrown(t, 10)
	c.subscribe(`SELECT 1 / (2 - count(*)) FROM notes`)
	h.commit(`CREATE INDEX ON numbers (n)`)
	h.commit(`INSERT INTO notes VALUES (2, 1)`)
	h.commit(`TRUNCATE numbers`)
	c.want(3, "initial 1", "22012")
	c.want(2, "initial f", "update t", "update f")
}

func TestAQueryThatHasOutgrownAStartOutlivesAPageThatPassesALimit(t *testing.T) {
	h, c := newOutgrown(t, 10)
	c.subscribe(`SELECT id FROM notes WHERE length(repeat('x', -tier)) >= 0 ORDER BY id LIMIT 5`)
	h.commit(`UPDATE notes SET tier = -20000000`)
	h.commit(`TRUNCATE numbers`)
	c.want(3, "initial 1", "54000")
	c.want(2, "initial f", "update t", "update f")
}

func TestAQueryThatHadOutgrownAResetResumeFollowsMigrations(t *testing.T) {
	for _, reason := range []string{"claims", "mismatch"} {
		h, c := newOutgrown(t, 100)
		other := c.subscribe(`SELECT auth.jwt() ->> 'iat'`)
		c.disconnect()
		h.commit(`TRUNCATE numbers`)
		c.mu.Lock()
		if c.newToken = reason == "claims"; !c.newToken {
			c.results[other] = nil
		}
		c.mu.Unlock()
		c.resume()
		c.want(2, "initial f", "update t", reason+" f")
		h.commit(`ALTER TABLE numbers ENABLE ROW LEVEL SECURITY`)
		h.commit(`INSERT INTO numbers VALUES (1)`)
		c.want(2, "initial f", "update t", reason+" f")
	}
}
