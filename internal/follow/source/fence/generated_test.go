package fence

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

var (
	migrationSeed  = flag.Uint64("migration-seed", 1, "the seed of the generated migrations")
	migrationLooks = flag.Int("migration-looks", 40, "how often the fence looks at generated migrations")
)

// migrationForms has a statement on each line. Braces hold alternatives, and migrationWords explains the capitals.
const migrationForms = `CREATE {|UNLOGGED} TABLE $R ({|x int PRIMARY KEY, y $T|x int, y text}) {||PARTITION BY LIST (x)|INHERITS ($R)}
CREATE TABLE $R PARTITION OF $R FOR VALUES IN ({1|2|3})
CREATE {OR REPLACE|MATERIALIZED} VIEW $R AS SELECT {*|x|$F(x) AS x} FROM $R
CREATE {SEQUENCE $R|INDEX $N ON $R ($C)|UNIQUE INDEX ON $R ($C) WHERE $F(x) > 0}
CREATE {TYPE $R AS ENUM ('x')|TYPE $R AS (x int, y $T)|DOMAIN $R AS $T|TYPE $R AS RANGE (subtype = $T)|COLLATION $R (locale = 'C')}
CREATE OR REPLACE FUNCTION $F(int) RETURNS {int IMMUTABLE RETURN 1|int RETURN (SELECT max(x) FROM $R)|SETOF $R LANGUAGE plpgsql AS 'BEGIN END'}
CREATE {OPERATOR $S.@@ (rightarg = int, function = $F)|CAST ($R AS text) WITH INOUT}
CREATE POLICY $N ON $R {|AS RESTRICTIVE} TO $U USING ({true|$F(x) > 0|x IN (SELECT x FROM $R)|NULL::$R IS NULL})
ALTER POLICY $N ON $R {TO $U|RENAME TO $N|USING (false)}
ALTER TABLE $R {ADD $C $T|DROP $C CASCADE|RENAME $C TO $C|ALTER $C TYPE text COLLATE $R|ALTER $C SET NOT NULL|ALTER $C DROP NOT NULL}
ALTER TABLE $R {ENABLE|DISABLE|FORCE} ROW LEVEL SECURITY
ALTER TABLE $R {INHERIT $R|NO INHERIT $R|DETACH PARTITION $R|ATTACH PARTITION $R FOR VALUES IN (4)|SET LOGGED|REPLICA IDENTITY FULL}
ALTER TYPE $R {ADD VALUE '$C'|RENAME VALUE '$C' TO '$C'|ADD ATTRIBUTE $C $T|DROP ATTRIBUTE $C|RENAME ATTRIBUTE $C TO $C}
ALTER {DOMAIN $R SET NOT NULL|DOMAIN $R ADD CHECK ($F(1) > 0)|VIEW $R SET (security_barrier)|FUNCTION $F SECURITY DEFINER}
ALTER {TABLE $R|TYPE $R|COLLATION $R|FUNCTION $F} {RENAME TO $N|SET SCHEMA $S|OWNER TO $U}
ALTER EXTENSION unaccent {ADD|DROP} {TABLE $R|VIEW $R|TYPE $R|FUNCTION $F}
ALTER EXTENSION unaccent SET SCHEMA $S
ALTER SCHEMA early RENAME TO passing; ALTER SCHEMA late RENAME TO early; ALTER SCHEMA passing RENAME TO late
ALTER ROLE clerk RENAME TO passing; ALTER ROLE barred RENAME TO clerk; ALTER ROLE passing RENAME TO barred
ALTER ROLE $U {BYPASSRLS|NOBYPASSRLS|NOINHERIT|SET search_path = $S|RESET ALL}
GRANT {SELECT ON $R|SELECT ($C) ON $R|USAGE ON SCHEMA $S|EXECUTE ON FUNCTION $F|$U} TO $U
REVOKE {SELECT ON $R|USAGE ON SCHEMA $S|EXECUTE ON FUNCTION $F|$U} FROM $U
DROP {TABLE $R|VIEW $R|MATERIALIZED VIEW $R|SEQUENCE $R|INDEX $R|TYPE $R|COLLATION $R|FUNCTION $F|POLICY $N ON $R} CASCADE`

// There are few names, so that namesakes are common.
var (
	migrationWords = strings.NewReplacer("$R", "$S.$N", "$F", "$S.{a|b}", "$S", "{early|late}", "$N", "{a|b|c|d|e}", "$C", "{x|y|z}",
		"$T", "{int|text|$R}", "$U", "{authenticated|clerk|barred}")
	alternatives = regexp.MustCompile(`\{[^{}]*\}`)
)

func randomMigration(random *rand.Rand, form string) string {
	for strings.ContainsAny(form, "${") {
		form = alternatives.ReplaceAllStringFunc(migrationWords.Replace(form), func(group string) string {
			choices := strings.Split(group[1:len(group)-1], "|")
			return choices[random.IntN(len(choices))]
		})
	}
	return form
}

func TestAfterAnyMigrationsTheCatalogIsWhatANewSessionDescribes(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	r.exec("CREATE SCHEMA late; CREATE EXTENSION unaccent")
	random, forms := rand.New(rand.NewPCG(*migrationSeed, 0)), strings.Split(migrationForms, "\n")
	var history []string
	for range *migrationLooks {
		for goal := len(history) + 1 + random.IntN(4); len(history) < goal; {
			form := forms[random.IntN(len(forms))]
			for range 20 { // Most name something that is not there.
				sql := randomMigration(random, form)
				_, err := r.owner.Exec(t.Context(), sql)
				if err == nil {
					history = append(history, sql)
					break
				}
				if r.owner.IsClosed() {
					t.Fatal(err)
				}
			}
		}
		if history = append(history, "-- a look"); random.IntN(8) == 0 {
			history = append(history, "-- by a new reader")
			r.start(r.account.catalog)
		}
		r.findings()
		if d := catalog.Changes(withoutMarks(r.truth()), withoutMarks(r.account.catalog)); d != nil {
			t.Fatalf("the catalog is wrong in %+v after\n%s", d, strings.Join(history, "\n"))
		}
	}
}
