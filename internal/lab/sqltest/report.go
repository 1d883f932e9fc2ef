package sqltest

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqlgen/catgen"
)

var (
	// subject finds the unqualified name of what a transaction is about.
	subject = regexp.MustCompile(`^(?:SET LOCAL [^;]*; )?(?:CREATE|ALTER|DROP|GRANT|INSERT|UPDATE|DELETE)\b.*?\b(?:FUNCTION|DOMAIN|VIEW|TABLE|ON|INTO|FROM)? (?:IF EXISTS )?(?:\w+|"(?:[^"]|"")+")\.(\w+)`)
	word    = regexp.MustCompile(`\w+`)
	write   = regexp.MustCompile(`^(INSERT INTO|UPDATE|DELETE FROM) `)
)

// Script is every transaction so far.
func (j *Judge) Script() string { return strings.Join(j.script, ";\n") + ";\n" }

// Case is the part of the script that a query may depend on, going by the names in it, and in place
// of the writes, the present values of the columns that it names.
func (j *Judge) Case(q sqlgen.Query) string {
	named, kept := map[string]bool{}, make([]bool, len(j.script))
	mention := func(sql string) {
		for _, name := range word.FindAllString(sql, -1) {
			named[name] = true
		}
	}
	mention(q.SQL)
	for before := 0; before < len(named); {
		before = len(named)
		for i, sql := range j.script {
			about := subject.FindStringSubmatch(sql)
			if kept[i] || write.MatchString(sql) || strings.HasPrefix(sql, "--") || about != nil && !named[about[1]] && !strings.HasPrefix(about[1], "support") {
				continue
			}
			kept[i] = true
			if !strings.HasPrefix(sql, "CREATE TABLE") {
				mention(sql)
			}
		}
	}
	var out strings.Builder
	for i, sql := range j.script {
		if kept[i] && !strings.HasPrefix(sql, "GRANT SELECT") {
			out.WriteString(sql + ";\n")
		}
	}
	columns := j.Exec("SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position")
	for _, row := range columns[0].Rows {
		if table, column := string(row[0]), string(row[1]); named[table] && named[column] && slices.Contains(catgen.Tables, "public."+table) {
			values := j.Exec(fmt.Sprintf("SELECT string_agg(format('%%L', %s), ', ' ORDER BY t.id) FROM public.%s t", column, table))
			fmt.Fprintf(&out, "-- %s.%s: %s\n", table, column, values[0].Rows[0][0])
		}
	}
	return out.String()
}

// Tally counts refusals by their reason. It may be used concurrently.
type Tally struct {
	mutex   sync.Mutex
	reasons map[string]int
}

// particulars are the parts of a message that name one seed's objects.
var particulars = regexp.MustCompile(`(\w+|"(?:[^"]|"")+"|a, b|q"x)\.|\d+|,? (in|of) (the )?(policy|view|function) .*`)

// Add counts a refusal.
func (t *Tally) Add(message string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reasons == nil {
		t.reasons = map[string]int{}
	}
	t.reasons[particulars.ReplaceAllString(message, "")]++
}

// Total is the number of refusals.
func (t *Tally) Total() (total int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, count := range t.reasons {
		total += count
	}
	return total
}

// String has a line for each reason, the most common first.
func (t *Tally) String() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var out strings.Builder
	for _, reason := range slices.SortedFunc(maps.Keys(t.reasons), func(a, b string) int { return cmp.Or(t.reasons[b]-t.reasons[a], strings.Compare(a, b)) }) {
		fmt.Fprintf(&out, "\n%6d %s", t.reasons[reason], reason)
	}
	return out.String()
}
