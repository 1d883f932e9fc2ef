package e2e

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

const searchSchema = `CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent;
	CREATE TABLE posts (id int PRIMARY KEY, title text, body text, meta jsonb, hidden boolean,
		search tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', title), 'A') || to_tsvector('english', coalesce(body, ''))) STORED);
	CREATE INDEX ON posts USING gin (search); CREATE INDEX ON posts USING gin (title gin_trgm_ops); GRANT SELECT ON posts TO authenticated;
	ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
	CREATE POLICY shown ON posts USING (NOT hidden AND jsonb_path_exists(meta, '$.readers[*] ? (@ == $sub)', auth.jwt()));
	INSERT INTO posts VALUES (1, 'Leaking boilers', 'The café is flooded', '{"readers": ["ann"]}', false),
		(2, 'Boiler', 'It leaks. The dying pump leaked too', '{"readers": ["ann", "bob"]}', false),
		(3, 'Old leak', NULL, '{"readers": ["ann"]}', true), (4, 'Never', NULL, '{"readers": ["ann"]}', NULL)`

// The parameters are as PostgREST sends them, with the configuration as one.
func TestSearchesFollowWritesOnPostgreSQL(t *testing.T) {
	t.Parallel()
	c := newComparison(t, pgtest.Start(t).URL(), searchSchema)
	for _, query := range [][]string{
		{"SELECT id, search FROM posts WHERE search @@ websearch_to_tsquery($1, $2) ORDER BY id", "english", "leak -flood or die"},
		{"SELECT id, ts_rank(search, q) FROM posts, to_tsquery('english', $1) q WHERE search @@ q ORDER BY 2 DESC, id LIMIT 2", "boil:*"},
		{"SELECT id FROM posts WHERE to_tsvector($1, title || ' ' || body) @@ $2 ORDER BY id", "simple", "café | pump <-> leaked"},
		{"SELECT id FROM posts WHERE search @@ to_tsquery($1) ORDER BY id", "two words"},
		{"SELECT id, similarity(title, $1) FROM posts WHERE title % $1 OR $2 <% unaccent(body) ORDER BY title <-> $1, id", "boilr", "cafe"},
		{"SELECT id, jsonb_path_query_array(meta, $1) FROM posts WHERE meta @? $2 ORDER BY id", `$.readers[*] ? (@ like_regex "^B" flag "i")`, "$.readers[last]"},
		{`WITH pgrst_source AS (SELECT "public"."posts"."id" FROM "public"."posts" WHERE "public"."posts"."search" @@ to_tsquery($1) ORDER BY id LIMIT $2)
			SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total, coalesce(json_agg(_postgrest_t), '[]') AS body,
				nullif(current_setting('response.headers', true), '') AS response_headers, nullif(current_setting('response.status', true), '') AS response_status,
				'' AS response_inserted FROM (SELECT * FROM pgrst_source) _postgrest_t`, "leak", "10"},
	} {
		var params []*string
		for i := range query[1:] {
			params = append(params, &query[1+i])
		}
		for _, user := range []string{"ann", "bob"} {
			c.watch(sqlgen.User{Role: "authenticated", Claims: `{"role": "authenticated", "sub": "` + user + `"}`}, sqlgen.Query{SQL: query[0], Params: params, Ordered: true})
		}
	}
	c.step("")
	c.step("UPDATE posts SET hidden = false WHERE id = 3")
	c.step(`UPDATE posts SET body = 'Dry again', meta = '{"readers": "bob"}' WHERE id = 1`)
	c.step("UPDATE posts SET hidden = true WHERE id = 2")
	c.step("ALTER DATABASE postgres SET pg_trgm.similarity_threshold = 0.01")
}

func TestSearchesFollowWritesOnTheStandIn(t *testing.T) {
	t.Parallel()
	cluster := startDatabase(t, local.Config{Nodes: 1})
	pgtest.Exec(t, cluster.DB, searchSchema)
	startNodes(t, cluster)
	found := watchFrom(t, cluster, 0, map[string]any{"sub": "ann", "role": "authenticated"}, "--param", "leaks",
		"SELECT id FROM posts WHERE search @@ plainto_tsquery($1) AND title % 'boiler' ORDER BY id")
	found.wantRows(t, `[["1"],["2"]]`)
	pgtest.Exec(t, cluster.DB, "UPDATE posts SET hidden = true WHERE id = 2")
	found.wantRows(t, `[["1"]]`)
}
