package builtin

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestInitcapFindsICUsWords(t *testing.T) {
	o := newOracle(t, pgtest.Start(t).URL())
	if o.ask(`SELECT '' COLLATE "en-x-icu"`).code != "" {
		t.Skip("this PostgreSQL was built without ICU")
	}
	text := value.Of(value.BaseText)
	for _, locale := range []string{"en", "sv"} {
		f, _ := Function("initcap", []value.Type{text})
		f, _ = Collate(f, catalog.Collation{Provider: "icu", Locale: locale})
		for range 200 * *draws {
			words := strings.ReplaceAll(o.word("a B ab é Ñ ß Σ İ 日 한 ก 1 22 ~ ~ . ' ’ : , ; - _ @ / $ (", 7), "~", " ")
			v, err := call(f, value.Text(words))
			o.expect(locale, "SELECT initcap("+quote(words)+` COLLATE "`+locale+`-x-icu")`, answerOf(text, v, err))
		}
	}
}
