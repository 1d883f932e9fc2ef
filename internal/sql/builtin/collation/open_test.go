package collation

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL's citext compares what lower gives, and TestCasesMatchPostgres shows that Lower gives the same.
func TestCITextIgnoresTheCaseOfALetterOfUnicode16(t *testing.T) {
	const capital = "\ua7cb"
	c := Versioned(catalog.Collation{Provider: "builtin", Locale: "C.UTF-8"}, &catalog.Catalog{Release: 18})
	letters, err := LettersOf(c)
	testkit.Check(t, err)
	var wrong error
	if folding := FoldingOf(c); value.Compare(folding.CIText(capital), folding.CIText(letters.Lower(capital))) != 0 {
		wrong = errors.New("U+A7CB differs from its lower case")
	}
	testkit.KnownBug(t, "sql-9", wrong)
}
