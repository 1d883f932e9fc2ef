package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAChangeAffectsThePackagesThatUseItsFiles(t *testing.T) {
	t.Chdir("../../..")
	graph, err := listImports(t.Context())
	testkit.Check(t, err)
	for reader := range standsFor {
		if _, exists := graph[reader]; !exists {
			t.Errorf("%s is no package", reader)
		}
	}
	for file, c := range map[string]struct{ affected, spared string }{
		"internal/live/window/any.go":         {"internal/live/window internal/live/engine e2e/faults clients internal/lab/layers", "internal/sql/value"},
		"internal/live/window/any_test.go":    {"internal/live/window", "internal/live/engine e2e"},
		"internal/live/window/testdata/a.sql": {"internal/live/window", "internal/live/engine e2e internal/lab/layers"},
		"internal/sql/value/zones.gz":         {"internal/sql/value internal/sql/planner e2e", "internal/base/invariants"},
		"internal/follow/source/setup/sql/a":  {"internal/follow/source e2e/host", "internal/sql/value"},
		"internal/lab/pgtest/any.go":          {"internal/sql/builtin", "internal/tables/store/tree"},
		"cmd/fanlight/any.go":                 {"e2e/host peers", "internal/live/engine"},
		"docs/reference/functions.md":         {"e2e/docs internal/sql/builtin", "e2e/faults internal/sql/planner"},
		"testdata/cases/new.json":             {"e2e", "e2e/host"},
		"clients/js/src/any.ts":               {"clients internal/lab/demo", "e2e/faults"},
		"go.mod":                              {"internal/base/invariants", ""},
	} {
		for want, packages := range map[bool]string{true: c.affected, false: c.spared} {
			for pkg := range strings.FieldsSeq(packages) {
				if got, err := (&change{files: []string{file}}).affects(graph, pkg); got != want || err != nil {
					t.Errorf("%s affects %s: got %t, %v", file, pkg, got, err)
				}
			}
		}
	}
}

func TestOnlyNewAndEditedTestsAreStressed(t *testing.T) {
	testkit.Need(t, "git")
	t.Chdir(t.TempDir())
	run := func(args ...string) {
		_, err := git(t.Context(), append([]string{"-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false"}, args...)...)
		testkit.Check(t, err)
	}
	write := func(file string, functions ...string) {
		testkit.Check(t, os.MkdirAll(filepath.Dir(file), 0o755))
		testkit.Check(t, os.WriteFile(file, []byte("package p\n\nfunc "+strings.Join(functions, "\n\nfunc ")+"\n"), 0o600))
	}
	commit := func() {
		run("add", ".")
		run("commit", "--message=step")
	}
	run("init", "--initial-branch=main")
	write("a/one_test.go", "TestKept() {}", "TestEdited() {}")
	write("a/two_test.go", "TestMoved() {}")
	commit()
	run("branch", "work")
	write("a/later_test.go", "TestOnlyOnMain() {}")
	commit()
	run("switch", "work")
	write("a/one_test.go", "TestKept() {}", "TestEdited() { panic(1) }")
	commit()
	testkit.Check(t, os.Remove("a/two_test.go"))
	write("b/a name_test.go", "TestMoved() {}", "TestNew() {}")

	c, err := changeSince(t.Context(), "main")
	testkit.Check(t, err)
	if want := []string{"a/one_test.go", "a/two_test.go", "b/a name_test.go"}; !slices.Equal(c.files, want) {
		t.Errorf("the change has %q, want %q", c.files, want)
	}
	got, err := c.editedFunctions(t.Context())
	if want := map[string][]string{"a": {"TestEdited"}, "b": {"TestNew"}}; !maps.EqualFunc(got, want, slices.Equal) || err != nil {
		t.Errorf("got %q, want %q: %v", got, want, err)
	}
}
