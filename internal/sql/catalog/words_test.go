package catalog

import (
	"slices"
	"strings"
	"testing"
)

func TestWordsHaveEachNameOfABodyAsPostgreSQLReadsIt(t *testing.T) {
	long := strings.Repeat("é", 40)
	f := &Function{Body: `-- 5" nails` + "\n" + `SELECT a$1 <#> B.Ünï FROM "Two Words", ` + long + `; EXECUTE 'TABLE Inner'`}
	words := slices.Collect(f.Words())
	for _, name := range []string{"a$1", "<#>", "b", "Ünï", "Two Words", long[:62], "inner"} {
		if !slices.Contains(words, name) {
			t.Errorf("%q is not among %q", name, words)
		}
	}
}
