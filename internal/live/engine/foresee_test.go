package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// Tops, joins, filters and totals follow bulk updates that were foreseen in part, live and in a resume.
func TestEveryStepOfForeseenCommits(t *testing.T) {
	const rounds = 8
	r := rand.New(rand.NewPCG(1, 2))
	h := newHarness(t, time.Hour,
		"CREATE TABLE tags (id int PRIMARY KEY, name int)",
		"CREATE TABLE items (id int PRIMARY KEY, owner int, rank int, tag int, note int)",
		"GRANT SELECT ON items, tags TO authenticated",
		"INSERT INTO tags SELECT n, n FROM generate_series(0, 99) n",
		"INSERT INTO items SELECT n, n % 6, n, n % 100, 0 FROM generate_series(0, 599) n")
	h.engine.pace = everyCommitIsWide
	var all []*watched
	for n := range 4 {
		c := h.connect(user(n))
		for _, sql := range []string{
			"SELECT i.id, note, name FROM items i JOIN tags t ON t.id = tag WHERE owner = %d ORDER BY rank, i.id LIMIT 3",
			"SELECT id, rank FROM items WHERE id = %d",
			"SELECT id FROM items WHERE owner = %d AND rank BETWEEN 100 AND 200 ORDER BY id",
			"SELECT count(*), sum(note), min(rank) FROM items WHERE owner = %d",
			"SELECT id FROM tags t WHERE id < 30 AND EXISTS (SELECT FROM items WHERE tag = t.id AND owner = %d) ORDER BY id",
		} {
			sql = fmt.Sprintf(sql, n)
			w := &watched{client: c, id: c.subscribe(sql), query: sqlgen.Query{SQL: sql}}
			w.ask()
			all = append(all, w)
		}
	}
	away := all[0].client
	away.disconnect()
	for round := range rounds {
		h.eventually("the others are on their shards", h.allSeated(3))
		statement := "UPDATE items SET " + []string{
			"note = note + 1", "rank = (rank * 7 + 13) % 601", "owner = (owner + id) % 6, note = note + 1", "tag = (tag + 11) % 100",
		}[round%4]
		if round == rounds-1 {
			statement = "INSERT INTO items SELECT n, n % 6, n - 700, n % 100, 1 FROM generate_series(600, 999) n"
		}
		commits := h.db.Exec(statement)
		guesses := slices.DeleteFunc(slices.Clone(commits[0].Changes), func(entry.TableChange) bool { return r.IntN(10) == 0 })
		for range 20 {
			guesses[r.IntN(len(guesses))].New = guesses[r.IntN(len(guesses))].Old
		}
		for part := range slices.Chunk(guesses, 100) {
			h.engine.Foresee(part)
		}
		h.engine.Advance(commits)
		for _, w := range all {
			w.ask()
		}
		for queries := range slices.Chunk(all[5:], 5) {
			queries[0].client.sync()
		}
	}
	away.resume()
	for _, w := range all {
		w.client.sync()
		w.check(t)
	}
	if foreseen := testutil.ToFloat64(h.engine.metrics.foreseen); foreseen < rounds {
		t.Errorf("only %v commits were foreseen", foreseen)
	}
}
