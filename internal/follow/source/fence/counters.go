package fence

import (
	"embed"
	"fmt"
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

//go:embed sql
var files embed.FS

// The statements, by the names of their files.
var (
	runningSQL, probesSQL        = statement("running"), statement("probes")
	touchedSQL, deadRowsSQL      = statement("touched"), statement("deadrows")
	versionsSQL, rowsSQL         = statement("versions"), statement("rows")
	rolesSQL, horizonSQL         = statement("roles"), statement("horizon")
	dependentsSQL, relabelledSQL = statement("dependents"), statement("relabelled")
	knownSQL, unseenSQL          = statement("known"), statement("unseen")
	unknownSQL, builtinsSQL      = statement("unknown"), statement("builtins")
	newcomersSQL, relationsSQL   = statement("newcomers"), statement("relations")
	presetsSQL, firstPresetSQL   = statement("presets"), statement("firstpreset")
	updatesSQL, columnsSQL       = statement("updates"), statement("columns")
	columnNamesSQL, childrenSQL  = statement("columnnames"), statement("children")
	unwrittenSQL, boundsSQL      = statement("unwritten"), statement("bounds")
	untoldSQL, alteredEnumsSQL   = statement("untold"), statement("alteredenums")
	workingSQL, lockedSQL        = statement("working"), statement("locked")
	replacedSQL, supportsSQL     = statement("replaced"), statement("supports")
	wordListsSQL, sampledSQL     = statement("wordlists"), statement("sampled")
	namedSQL, rewrittenSQL       = statement("named"), statement("rewritten")
	unrenamedSQL, deadNamesSQL   = statement("unrenamed"), statement("deadnames")
	homesSQL                     = statement("homes")
	deadObjectsSQL               = statement("deadobjects")
	versioned                    = regexp.MustCompile(`VERSIONED\{(\w+)\}`)
	edited                       = regexp.MustCompile(`EDITED\{(\w+)\}`)
	unnamed                      = regexp.MustCompile(`UNNAMED\{(\w+)\}`)
	each                         = regexp.MustCompile(`EACH\{(\w+)\}`)
	sought                       = regexp.MustCompile(`SOUGHT\{(\w+): (\w+)\.(\w+): ([^}]+)\}`)
	counted                      = regexp.MustCompile(`(SCANS|DEAD_ROWS)\{([\w ]+): ([^}]+)\}`)
)

// byIndex makes a session read the catalogs through their indexes, whatever the database sets.
const byIndex = `SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexscan = on; SET enable_indexonlyscan = on;
	SET plan_cache_mode = force_generic_plan; SET jit = off; SET max_parallel_workers_per_gather = 0; SET search_path = pg_catalog`

// statement reads a file, and writes out the two ways in which it can use a session's own statistics.
// Both rely on operands being evaluated from left to right.
//
//	SCANS{index: expression}  is how often evaluating the expression scanned the index.
//	DEAD_ROWS{indexes: query}    is how many more index entries the query read than the rows that it counted.
//
// A dead row is one that an index still lists, and that was deleted or replaced, or cannot be seen yet. The indexes are all
// that the planner might choose.
//
// EDITED{table} tests whether a built-in function, operator, type or cast has been written since initdb, which
// is done with those before its 512th transaction, and takes more than 700.
//
// ORDERING lists the index methods whose operator classes sort and group values, which are btree and hash.
// ANY_ORDER is catalog.AnyOrder.
//
// UNNAMED{table} tests whether a row of pg_class is one that no query can read or be misled by: PostgreSQL's own, a temporary one or the setup's.
//
// SOUGHT{index: catalog.column: query} is sql/sought.sql for the names that the query gives.
//
// UNTEMPORARY is sql/untemporary.sql.
//
// EACH{part} is what eachCatalog gives.
//
// VERSIONED{column} is sql/versioned.sql, with that system column as each row's version.
func statement(name string) string { return expandAll(readFile(name)) }

func expandAll(text string) string {
	text = versioned.ReplaceAllStringFunc(expand(text), func(use string) string {
		return strings.ReplaceAll(expand(readFile("versioned")), "xmin", versioned.FindStringSubmatch(use)[1])
	})
	text = sought.ReplaceAllStringFunc(text, func(use string) string {
		parts := sought.FindStringSubmatch(use)
		return strings.NewReplacer("INDEX", parts[1], "CATALOG", parts[2], "COLUMN", parts[3], "NAMES", parts[4]).Replace(readFile("sought"))
	})
	constants := strings.NewReplacer("ORDERING", "403, 405", "ANY_ORDER", catalog.AnyOrder, "UNTEMPORARY", readFile("untemporary"))
	return counted.ReplaceAllStringFunc(constants.Replace(text), func(use string) string {
		parts := counted.FindStringSubmatch(use)
		counter, work := "tuples_returned", "("+parts[3]+")"
		if parts[1] == "SCANS" {
			counter, work = "numscans", "0 * num_nulls"+work
		}
		var counts []string
		for index := range strings.FieldsSeq(parts[2]) {
			counts = append(counts, fmt.Sprintf("pg_stat_get_xact_%s('%s'::regclass)", counter, index))
		}
		return fmt.Sprintf("(-(%s) - %s + (%[1]s))", strings.Join(counts, " + "), work)
	})
}

func readFile(name string) string {
	text, err := files.ReadFile("sql/" + name + ".sql")
	if err != nil {
		panic(err)
	}
	return string(text)
}

func expand(text string) string {
	text = each.ReplaceAllStringFunc(text, func(use string) string { return eachCatalog(each.FindStringSubmatch(use)[1]) })
	text = unnamed.ReplaceAllString(text, `($1.oid < 16384 OR $1.relpersistence = 't' OR $1.relnamespace = 'pg_toast'::regnamespace
		OR $1.relnamespace = `+ownSchema+` AND $1.oid NOT IN (SELECT inhrelid FROM pg_inherits))`)
	return edited.ReplaceAllString(text, "int8in(xidout($1.xmin)) >= 512")
}
