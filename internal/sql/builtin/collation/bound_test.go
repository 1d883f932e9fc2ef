package collation

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestICUKeyIsBounded(t *testing.T) {
	key, err := Order(catalog.Collation{Provider: "icu", Locale: "en"})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := key(nil, strings.Repeat("ﷺ", 600_000)); !errors.Is(err, value.ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}
