package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestResultsFollowAClockThatIsSetBack(t *testing.T) {
	h := newHarness(t, time.Hour, `CREATE TABLE posts (id int PRIMARY KEY, due timestamptz);
		GRANT SELECT ON posts TO authenticated;
		ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
		CREATE POLICY published ON posts USING (due <= now());
		INSERT INTO posts VALUES (1, '2001-01-01'), (2, '2150-01-01')`)
	setClock := func(year int) {
		commit, err := h.db.Store.Apply(&entry.Entry{Position: h.db.Store.Head() + 1, CommitMicros: time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC).UnixMicro()})
		if err != nil {
			t.Fatal(err)
		}
		h.engine.Advance([]entry.Commit{commit})
	}
	setClock(2200)
	c := h.connect(user(1))
	ids := []uint32{c.subscribe(`SELECT id FROM posts`), c.subscribe(`SELECT 1 WHERE now() > '2150-01-01'`)}
	for _, step := range []struct{ year, posts, late int }{{2200, 2, 1}, {2100, 1, 0}, {2160, 2, 1}} {
		setClock(step.year)
		h.eventually("the results are those of the clock", func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return slices.Equal([]int{len(c.results[ids[0]]), len(c.results[ids[1]])}, []int{step.posts, step.late})
		})
	}
}
