package docs

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEachKnownBugIsListed(t *testing.T) {
	source := readSource(t)
	issues := source["docs/known-issues.md"]
	marked := regexp.MustCompile(`testkit\.KnownBug\(t, "([\w-]+)`)
	for path, text := range source {
		for _, match := range marked.FindAllStringSubmatch(text, -1) {
			if bug := match[1]; !strings.Contains(issues, "(../journal/bugs/"+bug+".md") && !strings.Contains(issues, "`"+bug+"`") {
				t.Errorf("%s shows %s, which is not among the known issues", path, bug)
			}
		}
	}
}

func TestTheReadmeHasEachLeakAndWrongAnswerAndNoClosedBug(t *testing.T) {
	source := readSource(t)
	const link = `journal/bugs/([\w-]+)\.md`
	worst, _, found := strings.Cut(source["docs/known-issues.md"], "\n## Hangs and delays\n")
	_, readme, _ := strings.Cut(source["README.md"], "\n## Known issues\n")
	if got, want := matches(readme, link), matches(worst, link); !found || !slices.Equal(got, want) {
		t.Errorf("the README lists %v, and the known issues have %v before the hangs", got, want)
	}
}
