package primary

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// unknownMeanings are the definitions of testdata/meanings.sql that an earlier release could have stored for another.
var unknownMeanings = []struct {
	// use is refused with an error that has name, and gives want after remedy.
	use, name, remedy, want string
	// known lists the directories that show the meaning.
	known string
}{
	{use: "SELECT tenant()", name: "function public.tenant", want: "23514", known: "5b3f869 ea833c5 relabelled",
		remedy: "CREATE OR REPLACE FUNCTION tenant() RETURNS email LANGUAGE sql STABLE AS $$ select 'acme' $$"},
	{use: "SELECT true::vote", name: `constraint "vote_check"`, want: "t", known: "ea833c5",
		remedy: "ALTER DOMAIN vote DROP CONSTRAINT vote_check; ALTER DOMAIN vote ADD CHECK ((VALUE OR false) IS NOT NULL)"},
	{use: "SET ROLE anon; SELECT id FROM posts", name: `policy "shown" on table posts`, want: "1", known: "ea833c5",
		remedy: "ALTER POLICY shown ON posts USING ((hidden OR deleted) IN (false))"},
	{use: "SELECT * FROM shown", name: "view shown", want: "1", known: "ea833c5",
		remedy: "CREATE OR REPLACE VIEW shown AS SELECT id FROM posts WHERE (hidden OR deleted) IN (false)"},
	{use: "INSERT INTO checked VALUES (true, false)", name: `constraint "neither"`, want: "23514", known: "ea833c5",
		remedy: "ALTER TABLE checked DROP CONSTRAINT neither, ADD CHECK ((a OR b) IN (false))"},
	{use: "INSERT INTO indexed VALUES (1, true, false), (1, true, false)", name: "index once", known: "ea833c5",
		remedy: "DROP INDEX once; CREATE UNIQUE INDEX once ON indexed (n) WHERE (a OR b) IN (false)"},
	{use: "INSERT INTO computed (a) VALUES (true) RETURNING b", name: "the default of column b", want: "f", known: "ea833c5",
		remedy: "ALTER TABLE computed ALTER b SET DEFAULT ((true OR false) IN (false))"},
	{use: "SELECT g FROM computed", name: "generated column g", want: "f", known: "ea833c5",
		remedy: "ALTER TABLE computed DROP g, ADD g boolean GENERATED ALWAYS AS ((a OR b) IN (false)) STORED"},
	{use: "SELECT * FROM roster", name: "view roster", want: "1 red 5",
		remedy: "CREATE OR REPLACE VIEW roster AS SELECT id, name, level FROM teams JOIN members USING (id)"},
	{use: "SET ROLE anon; SELECT team FROM docs", name: `policy "joined" on table docs`, want: "1",
		remedy: "DROP POLICY joined ON docs; CREATE POLICY joined ON docs USING (EXISTS (SELECT FROM teams JOIN members USING (id) WHERE id = docs.team))"},
	{use: "SELECT is_member(2)", name: "function public.is_member", want: "f", known: "ea833c5",
		remedy: "CREATE OR REPLACE FUNCTION is_member(team int) RETURNS boolean LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM members WHERE id = $1)"},
	{use: "SELECT * FROM kinds", name: "view kinds", want: "8", known: "ea833c5",
		remedy: "CREATE OR REPLACE VIEW kinds AS SELECT kind(id::bigint) FROM teams"},
	{use: "SELECT upper(code), upper(fast) FROM codes", name: "ucs_basic", want: "é SS", known: "ea833c5",
		remedy: "ALTER TABLE codes ALTER code TYPE text COLLATE ucs_basic"},
	{use: "ALTER TABLE codes ALTER n TYPE bigint USING n + 10", name: `constraint "small"`, known: "ea833c5",
		remedy: "ALTER TABLE codes DROP CONSTRAINT small, ADD CHECK (n < 9) NOT VALID"},
	{use: "ALTER TABLE codes ALTER team TYPE int USING team + 10", name: `constraint "known"`, want: "23503", known: "ea833c5",
		remedy: "ALTER TABLE codes VALIDATE CONSTRAINT known"},
	{use: "SET ROLE intern; SELECT n FROM salaries", name: "role intern", want: "42501", known: "ea833c5", remedy: "GRANT staff TO intern"},
	{use: "SELECT loud FROM words", name: "function public.shout", want: "a!", known: "ea833c5",
		remedy: "CREATE OR REPLACE FUNCTION shout(word text) RETURNS text LANGUAGE sql IMMUTABLE RETURN word || '!'"},
}

func TestAnEarlierDefinitionOfUnknownMeaningIsRefusedUntilItIsMadeAgain(t *testing.T) {
	for _, release := range []string{"4179e33", "5b3f869", "ea833c5", "relabelled"} {
		t.Run(release, func(t *testing.T) {
			dir := releasedDirectory(t, "meanings-"+release)
			db := open(t, dir)
			expect(t, db, "SELECT count(*) FROM posts, docs WHERE team = id", "2", "SELECT code FROM codes WHERE code >= 'é' ORDER BY code", "é",
				"INSERT INTO jobs (owner) VALUES (1) RETURNING id, price", "3 7", "SELECT count(*) FROM open_jobs", "3",
				"SET ROLE anon; SELECT id FROM jobs ORDER BY id", "1 3", "SELECT auth.role() IS NULL", "t",
				"RESET ROLE; ALTER TABLE members DROP level", "2BP01")
			for _, c := range unknownMeanings {
				if strings.Contains(c.known, release) {
					continue
				}
				if _, err := connect(t, db).Exec(c.use); err == nil || sqlerr.From(err).Code != "0A000" ||
					!strings.Contains(err.Error(), c.name) || !strings.Contains(err.Error(), "earlier release") {
					t.Errorf("%s: got %v, want a refusal of %s", c.use, err, c.name)
				}
				expect(t, db, c.remedy, "", c.use, c.want)
			}
			if err := db.Close(); err != nil {
				t.Fatal(err)
			}
			expect(t, open(t, dir), "SELECT * FROM roster", "1 red 5", "SET ROLE anon; SELECT team FROM docs", "1")
		})
	}
}

func TestAPolicyIsRefusedUntilAllItsConditionsAreGivenAgain(t *testing.T) {
	db := open(t, releasedDirectory(t, "meanings-5b3f869"))
	const read = "SET ROLE anon; SELECT count(*) FROM docs"
	expect(t, db, "ALTER POLICY joined ON docs WITH CHECK (true); ALTER POLICY joined ON docs TO anon", "", read, "0A000",
		"CREATE POLICY wide ON docs USING (true); ALTER TABLE docs RENAME team TO crew", "", read, "0A000",
		"ALTER POLICY joined ON docs USING (true) WITH CHECK (true)", "", read, "2")
}

func TestALaterEditionIsRefused(t *testing.T) {
	dir := vfs.NewMemory()
	db := open(t, dir)
	later := db.Storage().Catalog().Clone()
	later.StandIn.Edition = ddl.Edition + 1
	if _, err := db.Storage().Commit([]entry.Op{{Kind: entry.SetCatalog, Catalog: later}}, nil, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir.PowerCut(nil), Options{}); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Errorf("got %v", err)
	}
}
