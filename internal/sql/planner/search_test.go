package planner_test

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/plan"
)

const articles = `CREATE TABLE articles (id int PRIMARY KEY, org int, title text, slug varchar(20), body text, data jsonb, words tsvector,
		made tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', title), 'A') || to_tsvector('english', coalesce(body, ''))) STORED);
	ALTER TABLE articles ENABLE ROW LEVEL SECURITY; GRANT SELECT ON articles TO authenticated;
	CREATE POLICY p ON articles USING (org IN (SELECT org_id FROM members WHERE user_id = me()));
	CREATE FUNCTION plain(text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS $$ SELECT unaccent('unaccent', $1) $$`

func TestWhichSearchesHaveSketches(t *testing.T) {
	cat := sample(t, articles)
	for rest, want := range map[string]bool{
		"WHERE words @@ websearch_to_tsquery('english', $1)":                                        true,
		"WHERE made @@ to_tsquery($1) ORDER BY ts_rank(made, to_tsquery($1)) DESC LIMIT 5":          true,
		", websearch_to_tsquery($1) q WHERE words @@ q ORDER BY ts_rank(words, q) DESC LIMIT 5":     true,
		"WHERE to_tsvector('simple', title || ' ' || coalesce(body, '')) @@ plainto_tsquery($1)":    true,
		"WHERE org = 1 AND (title ILIKE '%' || $1 || '%' OR slug ILIKE $1 OR data ->> 'a' LIKE $1)": true,
		"WHERE plain(title) ILIKE plain($1)":                                                        true,
		"WHERE title % $1 OR $1 <% body":                                                            true,
		"WHERE title ILIKE $1 AND 6 / id > 0":                                                       true,

		// Whether a row is passed over would decide whether the query fails.
		"WHERE 6 / id > 0 AND title ILIKE $1": false,
		// These would be too costly to sketch, or need nothing.
		"WHERE repeat(title, 1000) LIKE $1": false,
		"WHERE title NOT ILIKE $1":          false,
		"WHERE title ILIKE $1 OR id = 1":    false,
		"WHERE title ILIKE body":            false,
		"WHERE title <% $1":                 false,
	} {
		q := live(t, cat, "SELECT id FROM articles "+rest)
		if got := slices.ContainsFunc(plan.Scans(q), func(s *plan.Scan) bool { return plan.SearchOf(s) != nil }); got != want {
			t.Errorf("%s: has a search: %v\n%s", rest, got, plan.Explain(q))
		}
	}
}

// A row that is passed over raises no error, so a search that could fail on it must judge all rows.
func TestSearchThatMayFailRulesNothingOut(t *testing.T) {
	cat := sample(t, articles)
	for condition, want := range map[string]bool{
		"title LIKE '%boiler%'":                     true,
		`title LIKE '%boiler\'`:                     false,
		"title LIKE '%bo%'":                         false,
		"title LIKE '%boiler%' || repeat('_', 300)": false,
		"words @@ '!boiler'":                        false,
		"slug > current_user::text::int::text AND title LIKE '%boiler%'": false,
		"setweight(to_tsvector(title), 'A') @@ 'boiler'":                 true,
		"setweight(to_tsvector(title), 'X') @@ 'boiler'":                 false,
	} {
		q := live(t, cat, "SELECT id FROM articles WHERE "+condition)
		args, err := q.Bind(nil, "authenticated", `{"sub": "1"}`, nil)
		got := err == nil && slices.ContainsFunc(plan.Scans(q), func(s *plan.Scan) bool {
			search := plan.SearchOf(s)
			return search != nil && search.For(args) != nil
		})
		if got != want {
			t.Errorf("%s: rules out rows: %v, %v\n%s", condition, got, err, plan.Explain(q))
		}
	}
}
