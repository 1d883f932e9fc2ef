package parse

import (
	"regexp"

	pg "github.com/pganalyze/pg_query_go/v6"
)

var identifier = regexp.MustCompile(`^(\w+|".*")$`)

// Qualified lists the names that follow a dot, which is all that some SQL can name outside its search path.
// It reports false if it cannot tell, as for an operator with a schema.
func Qualified(sql string) (names []string, complete bool) {
	if guardScanner(sql, MaxBytes) != nil {
		return nil, false
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return nil, false
	}
	afterDot := false
	for _, token := range scanned.GetTokens() {
		text := sql[token.GetStart():token.GetEnd()]
		if afterDot {
			name, err := Names(text)
			if err != nil || !identifier.MatchString(text) || token.GetToken() == pg.Token_UIDENT {
				return nil, false
			}
			names = append(names, name...)
		}
		afterDot = text == "."
	}
	return names, true
}
