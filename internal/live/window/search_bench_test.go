package window

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// BenchmarkRareSearch opens searches of 200,000 rows, of which 10 match. The texts are runs of words from the journal:
// 5 in a title and 30 in a body. It also reports the first search, which has no sketches.
func BenchmarkRareSearch(b *testing.B) {
	const rows, batch = 200_000, 2000
	files, err := filepath.Glob("../../../journal/*.md")
	testkit.Check(b, err)
	var words []string
	for _, file := range files {
		text, err := os.ReadFile(file)
		testkit.Check(b, err)
		words = append(words, strings.FieldsFunc(string(text), func(r rune) bool { return !unicode.IsLetter(r) || r > unicode.MaxLatin1 })...)
	}
	r := rand.New(rand.NewPCG(*firstSeed, 3))
	run := func(n int) string { return strings.Join(words[r.IntN(len(words)-n):][:n], " ") }
	schema := []string{`CREATE TABLE posts (id int PRIMARY KEY, title text, body text, words tsvector); GRANT SELECT ON posts TO authenticated`}
	for from := 0; from < rows; from += batch {
		values := make([]string, batch)
		for i := range values {
			values[i] = fmt.Sprintf("(%d, '%s', '%s')", from+i, run(5), run(30))
		}
		schema = append(schema, `INSERT INTO posts SELECT *, to_tsvector(body) FROM (VALUES `+strings.Join(values, ", ")+`) v (id, title, body)`)
	}
	h := newHarness(b, append(schema, `UPDATE posts SET title = 'Thermostats', body = 'Thermostats', words = to_tsvector('Thermostats') WHERE id % 20000 = 7`)...)
	for _, c := range [][2]string{
		{"words @@ plainto_tsquery($1)", "thermostat"}, {"to_tsvector(body) @@ plainto_tsquery($1)", "thermostat"},
		{"body ILIKE $1", "%thermostat%"}, {"title % $1", "termostats"},
	} {
		b.Run(c[0], func(b *testing.B) {
			spec, err := h.spec(user(1), sqlgen.Query{SQL: "SELECT id FROM posts WHERE " + c[0] + " ORDER BY id DESC LIMIT 20", Params: []*string{&c[1]}})
			testkit.Check(b, err)
			open := func() {
				w, err := h.router.newSet(h.config).Open(&h.pass, h.job(Start), spec)
				testkit.Check(b, err)
				if len(w.Result().Rows) < 10 {
					b.Fatal("rows are missing")
				}
			}
			indexes, began := h.db.Store.Stats().AutomaticIndexes, time.Now()
			open()
			first := time.Since(began)
			testkit.Eventually(b, "the index", func() bool { return h.db.Store.Stats().AutomaticIndexes > indexes })
			built := time.Since(began) - first
			for b.Loop() {
				open()
			}
			b.ReportMetric(first.Seconds()*1000, "first-ms")
			b.ReportMetric(built.Seconds()*1000, "build-ms")
		})
	}
}
