package builtin

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// BenchmarkSearch times one row of a scan. The texts are runs of 60 words from the manual, and more than a cache holds.
func BenchmarkSearch(b *testing.B) {
	manual, err := os.ReadFile("../../../docs/reference/sql.md")
	if err != nil {
		b.Fatal(err)
	}
	words, random := strings.Fields(string(manual)), rand.New(rand.NewPCG(1, 0))
	rows := map[value.Base][]value.Value{}
	for i := range 20_000 {
		at := random.IntN(len(words) - 60)
		text := fmt.Sprint(i, " ", strings.Join(words[at:at+60], " "))
		vector, _ := evaluate(b, "to_tsvector(text)", text)
		doc, _ := value.ParseJSONB(fmt.Sprintf(`{"id": %d, "tags": ["a", "b"], "readers": [{"name": "ann", "level": %d}, {"name": "bob"}]}`, i, i%3))
		for t, v := range map[value.Base]value.Value{"text": value.Text(text), "tsvector": vector, "jsonb": doc} {
			rows[t] = append(rows[t], v)
		}
	}
	for _, c := range [][]string{
		{"to_tsvector(text)"}, {"@@(text, tsquery)", "polici & claim"}, {"@@(tsvector, tsquery)", "polici & claim"}, {"@@(tsvector, tsquery)", "row"}, {"ts_rank(tsvector, tsquery)", "row & read"},
		{"ts_headline(text, tsquery)", "row & read"}, {"similarity(text, text)", "policies"}, {"word_similarity(text, text)", "policies"}, {"unaccent(text)"},
		{"@?(jsonb, jsonpath)", `$.readers[*] ? (@.name == "ann" && @.level > 1)`},
	} {
		b.Run(strings.Join(c, " "), func(b *testing.B) {
			s := parseSignature(c[0])
			f, _ := Function(s.name, s.args)
			args, each := make([]value.Value, len(c)), rows[s.args[0].Base]
			if len(c) > 1 {
				args[1], _ = value.Parse(s.args[1], c[1])
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				args[0] = each[i%len(each)]
				if _, err := f.Eval(args); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
