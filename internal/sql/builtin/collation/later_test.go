package collation

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// ICU 73 moved the quotes, which are not in the setup's sample. A later release may move anything.
func TestALaterICUIsRefusedUnlessItIsAccepted(t *testing.T) {
	for version, known := range map[string]bool{"": true, "58.0": true, "153.88": true, "153.120.73": true, "153.136": true, "153.200": false, "154.0": false, failedSample: false} {
		for _, accepted := range []string{"math", "collations"} {
			db := &catalog.Catalog{ICU: version, Accepted: map[string]bool{accepted: true}}
			_, err := Order(Versioned(catalog.Collation{Provider: "icu", Locale: "und"}, db))
			if served := known || accepted == "collations"; served != (err == nil) || !served && !strings.Contains(err.Error(), "fanlight setup --accept collations") {
				t.Errorf("under %q with %s accepted, got %v", version, accepted, err)
			}
		}
	}
}

func TestALaterGlibcIsVerifiedOnlyByANodeThatRunsIt(t *testing.T) {
	for releases, verified := range map[[2]string]bool{{"2.28", "2.43"}: true, {"2.50", "2.50"}: true, {"2.50", "2.43"}: false, {"2.43", "2.50"}: false, {"", "2.50"}: true} {
		for locale, always := range map[string]bool{"en_US.UTF-8": false, "C.UTF-8": true} {
			if where := unknownLibrary(catalog.Collation{Provider: "libc", Locale: locale, Version: releases[0]}, releases[1]); (where == "") != (verified || always) {
				t.Errorf("%s with %v is refused %q", locale, releases, where)
			}
		}
	}
}
