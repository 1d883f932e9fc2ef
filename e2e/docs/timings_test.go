package docs

import (
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestTimingsPage(t *testing.T) {
	page, sh := doctest.Open(t, "docs/internals/timings.md"), newShell(t)
	sh.Set("DB", pgtest.Start(t).URL())
	code := regexp.MustCompile(`--rows \d+`).ReplaceAllString(page.Take("bench-features"), "--rows 2000 --only 'by key'")
	if out := sh.Run(code); strings.Count(out, "first copy") != 2 {
		t.Errorf("want two reports, got:\n%s", out)
	}
}
