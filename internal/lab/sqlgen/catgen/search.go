package catgen

import "fmt"

// searchForms use text search, trigrams, digests, ranges and JSON paths. The extensions are in the schema kit.
var searchForms = map[kind][]string{
	number: {
		"ts_rank(words, plainto_tsquery('english', <string>))", "ts_rank_cd(to_tsvector(<string>) || words, 'cat | run:*', 32)", "kit.similarity(<string>, {string})",
		"kit.word_similarity({string}, <string>)", "pg_catalog.upper(seats * int4range(NULL, <number>::int))", "pg_catalog.lower(numrange(<number>::numeric, 50))",
	},
	str: {
		"to_tsvector('simple', <string>)::text", "websearch_to_tsquery('english', <string>)::text", "to_tsquery(<string>)::text", "setweight(words, 'B')::text",
		"kit.unaccent(<string>)", "encode(kit.digest(<string>::text, 'sha256'), 'hex')", "tstzrange(<moment>, NULL)::text", "stay::text", "to_json(stay)::text",
		"(int4multirange(int4range(0, 9)) - int4range(<number>::int, NULL)::int4multirange + multirange(seats))::text",
		"ts_headline('english', <string>::text, 'a | abc:*')", "daterange(NULL, <moment>::date, '(]')::text",
	},
	moment: {"pg_catalog.lower(stay * tstzrange(<moment>, NULL))", "pg_catalog.upper(stay)"},
	truth: {
		"(words @@ websearch_to_tsquery('english', <string>))", "(words @@ to_tsquery('english', 'cats <-> running | !dog'))", "(<string> OPERATOR(kit.%) {string})",
		"(stay @> <moment>::timestamptz)", "(stay @> now())", "(stay && '[2024-03-10 02:30,2024-11-03 01:30]')", "(seats @> <number>::int)", "(seats < int4range(1, <number>::int))",
		"(<json> @? '$.k ? (@ > 1)')", `(<json> @@ '$.s starts with "a"')`, "jsonb_path_exists(<json>, 'strict $.k ? (@ == $n)', jsonb_build_object('n', 1))",
	},
	doc: {"jsonb_path_query_array(<json>, '$.*')", "jsonb_path_query_first(<json>, '$.k + 1')"},
}

// kitForms use ltree, hstore and measures, which half of those catalogs have.
var kitForms = map[kind][]string{
	str:   {"pg_size_pretty(<number>::numeric * 9000)", "(point(<number>::float8, 2) OPERATOR(pg_catalog.<->) point(0, 0))::text"},
	truth: {"(kit.text2ltree(<string>::text) OPERATOR(kit.<@) 'a')", "('a=>1, abc=>NULL'::kit.hstore OPERATOR(kit.?) <string>::text)"},
}

// addSearches gives things the columns that those forms name. They are generated, so they follow the writes.
func (g *Generator) addSearches() {
	if g.seed%4 != 2 {
		return
	}
	g.features = append(g.features, searches)
	g.add("CREATE SCHEMA kit", "GRANT USAGE ON SCHEMA kit TO PUBLIC",
		"CREATE EXTENSION pg_trgm SCHEMA kit", "CREATE EXTENSION unaccent SCHEMA kit", "CREATE EXTENSION pgcrypto SCHEMA kit")
	if g.seed%8 == 2 {
		g.features = append(g.features, kits)
		g.add("CREATE EXTENSION ltree SCHEMA kit", "CREATE EXTENSION hstore SCHEMA kit")
	}
	text := g.over(g.columns).column(str).name
	g.add(fmt.Sprintf(`ALTER TABLE %s
		ADD words tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', coalesce(%s::text, '')), 'A')
			|| to_tsvector('english', CASE owner WHEN 0 THEN 'The cats running' WHEN 1 THEN 'a dog runs' ELSE 'café' END)) STORED,
		ADD seats int4range GENERATED ALWAYS AS (int4range(owner, owner + id %% 3)) STORED,
		ADD stay tstzrange GENERATED ALWAYS AS (tstzrange(to_timestamp(1700000000 + 9e6::float8 * owner), to_timestamp(nullif(id %% 3, 0) * 1.8e9::float8))) STORED`, things, text))
}
