package docs

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var (
	codeSpans   = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestLinksOfTheManualLeadSomewhere(t *testing.T) {
	source := readSource(t)
	for page, text := range source {
		inManual := page == "README.md" || strings.HasPrefix(page, "docs/") && path.Ext(page) == ".md"
		if !inManual {
			continue
		}
		for _, link := range matches(codeSpans.ReplaceAllString(text, ""), `\]\(([^):\s]+)\)`) {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := os.Stat(filepath.Join(testkit.Root(), target)); err != nil {
				t.Errorf("%s links to %s, which is missing", page, link)
			} else if anchor != "" && !slices.Contains(anchors(source[target]), anchor) {
				t.Errorf("%s links to %s, which is no heading there", page, link)
			}
		}
	}
}

// anchors names a page's headings as GitHub does.
func anchors(page string) []string {
	var names []string
	for _, heading := range matches(page, `(?m)^#+ (.+)$`) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return names
}
