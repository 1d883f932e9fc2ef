package docs

import (
	"regexp"
	"strings"
	"testing"
)

func TestEachKnownBugIsListedAndInTheJournal(t *testing.T) {
	source := readSource(t)
	issues := source["docs/known-issues.md"]
	for _, link := range regexp.MustCompile(`journal/bug-[\w-]+\.md`).FindAllString(issues, -1) {
		if source[link] == "" {
			t.Errorf("docs/known-issues.md links to %s, which is missing", link)
		}
	}
	marked := regexp.MustCompile(`testkit\.KnownBug\(t, "([^"]+)"`)
	for path, text := range source {
		for _, match := range marked.FindAllStringSubmatch(text, -1) {
			if !strings.Contains(issues, "(../journal/bug-"+match[1]+".md)") {
				t.Errorf("%s shows %s, which is not in docs/known-issues.md", path, match[1])
			}
		}
	}
}
