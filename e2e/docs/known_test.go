package docs

import (
	"regexp"
	"strings"
	"testing"
)

func TestEachKnownBugIsInTheReadmeAndTheJournal(t *testing.T) {
	source := readSource(t)
	_, issues, _ := strings.Cut(source["README.md"], "## Known issues")
	for _, link := range regexp.MustCompile(`journal/bug-[\w-]+\.md`).FindAllString(issues, -1) {
		if source[link] == "" {
			t.Errorf("the README links to %s, which is missing", link)
		}
	}
	marked := regexp.MustCompile(`testkit\.KnownBug\(t, "([^"]+)"`)
	for path, text := range source {
		for _, match := range marked.FindAllStringSubmatch(text, -1) {
			if !strings.Contains(issues, "(journal/bug-"+match[1]+".md)") {
				t.Errorf("%s shows %s, which is not among the README's known issues", path, match[1])
			}
		}
	}
}
