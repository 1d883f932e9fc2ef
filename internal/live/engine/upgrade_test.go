package engine

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestARefusalUnderAnEarlierReleasesCatalogWaitsForTheNewReader(t *testing.T) {
	for after, want := range map[string]string{"": "schema 1", "unknown": "0A000"} {
		h := newNotes(t, time.Hour)
		describe := func(edition int, unsupported string) {
			cat := h.db.Catalog().Clone()
			cat.Stamp, cat.TableNamed("public", "notes").Unsupported = &catalog.Stamp{Edition: edition}, unsupported
			h.setCatalog(cat)
		}
		describe(0, "")
		c := h.connect(user(1))
		notes := c.subscribe(myNotes)
		describe(0, "unknown")
		c.want(notes, "initial 1", "stale 1")
		describe(1, after)
		c.want(notes, "initial 1", "stale 1", want)
	}
}
