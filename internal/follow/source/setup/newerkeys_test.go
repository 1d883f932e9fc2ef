package setup

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheMinorReleaseOutlastsANodeThatKnowsNone(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{})
	described, err := Describe(t.Context(), db)
	testkit.Check(t, err)
	relayed := func(c catalog.Catalog) *catalog.Catalog {
		c.Minor, c.Facts, c.Accepted = 0, nil, nil
		document, err := c.Encode()
		testkit.Check(t, err)
		decoded, err := catalog.Decode(document)
		testkit.Check(t, err)
		return decoded
	}
	if diff := cmp.Diff(described, relayed(*described), cmpopts.IgnoreUnexported(catalog.Catalog{}), cmpopts.EquateEmpty()); diff != "" {
		t.Errorf("the catalog (-described +relayed):\n%s", diff)
	}
	ofEarlierSetup := relayed(catalog.Catalog{Version: catalog.Version, Release: 15})
	if unfixed := ofEarlierSetup.Unfixed(value.SimilarSets | value.LeastLength); unfixed != value.LeastLength {
		t.Errorf("a catalog from the setup of 0.3.0 lacks the fixes %b", unfixed)
	}
}
