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

func TestEachScriptOfAnOpenBugIsListed(t *testing.T) {
	source := readSource(t)
	for path := range source {
		if bug, isScript := strings.CutPrefix(path, "e2e/open/testdata/checks/bug-"); isScript && !strings.Contains(source["docs/known-issues.md"], "| ["+bug+"]") {
			t.Errorf("%s is not among the known issues", bug)
		}
	}
}

func TestTheReadmeHasEachOpenBugInOrderAndNoClosedOne(t *testing.T) {
	source := readSource(t)
	_, readme, _ := strings.Cut(source["README.md"], "\n## Known issues\n")
	got, want := matches(readme, `(?m)^- .*\]\(journal/(.+)\)$`), matches(source["docs/known-issues.md"], `(?m)^\| \[[\w-]+\]\(\.\./journal/([^)]+)\)`)
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("the README lists\n%v\nand the known issues have\n%v", got, want)
	}
}
