package docs

import (
	"regexp"
	"strings"
	"testing"
)

func TestEachKnownBugIsListed(t *testing.T) {
	source := readSource(t)
	_, issues, _ := strings.Cut(source["README.md"], "\n## Known issues\n")
	marked := regexp.MustCompile(`testkit\.KnownBug\(t, "([\w-]+)`)
	for path, text := range source {
		for _, match := range marked.FindAllStringSubmatch(text, -1) {
			if bug := match[1]; !strings.Contains(issues, "(journal/bugs/"+bug+".md)") && !strings.Contains(issues, "`"+bug+"`") {
				t.Errorf("%s shows %s, which is not among the README's known issues", path, bug)
			}
		}
	}
}
