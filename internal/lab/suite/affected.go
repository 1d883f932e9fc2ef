package main

import (
	"context"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// standsFor names the package that reads some files from elsewhere in the repository. Its importers depend on them.
var standsFor = map[string]*regexp.Regexp{
	"internal/lab/doctest": regexp.MustCompile(`\.md$|^(deploy|\.ci)/`),
	"internal/lab/jstest":  regexp.MustCompile(`^clients/js/`),
	"internal/lab/layers":  regexp.MustCompile(`\.go$`),
}

var (
	// runsCommand matches the packages whose tests start the fanlight command, which they cannot import.
	runsCommand = regexp.MustCompile(`^(e2e|clients|peers)(/|$)`)
	// outwardPath matches a path in a test that leaves its directory, up to any wildcard.
	outwardPath = regexp.MustCompile(`"(\.\./[^"*\s]*)`)
)

// imports has what each package imports from this module. All are directories from the root.
type imports map[string]struct{ source, tests []string }

func listImports(ctx context.Context) (imports, error) {
	const format = `{{.ImportPath}}|{{join .Imports " "}}|{{join .TestImports " "}} {{join .XTestImports " "}}`
	listed, err := output(exec.CommandContext(ctx, "go", "list", "-tags=invariants", "-f", format, "./..."))
	own := func(list string) (packages []string) {
		for name := range strings.FieldsSeq(list) {
			if pkg, ok := strings.CutPrefix(name, module); ok {
				packages = append(packages, pkg)
			}
		}
		return packages
	}
	graph := imports{}
	for line := range strings.Lines(listed) {
		fields := strings.Split(line, "|")
		graph[strings.TrimPrefix(fields[0], module)] = struct{ source, tests []string }{own(fields[1]), own(fields[2])}
	}
	return graph, err
}

// usedByTests gives the packages whose source a package's tests may run.
func (g imports) usedByTests(pkg string) map[string]bool {
	next := slices.Concat([]string{pkg}, g[pkg].tests)
	if runsCommand.MatchString(pkg) {
		next = append(next, "cmd/fanlight")
	}
	used := map[string]bool{}
	for ; len(next) > 0; next = next[1:] {
		if !used[next[0]] {
			used[next[0]] = true
			next = append(next, g[next[0]].source...)
		}
	}
	return used
}

// owner gives the nearest package above a file, if there is any.
func (g imports) owner(file string) string {
	for dir := path.Dir(file); dir != "."; dir = path.Dir(dir) {
		if _, ok := g[dir]; ok {
			return dir
		}
	}
	return ""
}

func isForTests(file string) bool {
	return strings.HasSuffix(file, "_test.go") || strings.Contains(file, "/testdata/")
}

// affects reports whether a package's tests use any changed file: their own, a dependency's, or one that they name.
func (c *change) affects(g imports, pkg string) (bool, error) {
	used := g.usedByTests(pkg)
	named, err := pathsNamedByTests(pkg)
	return c.touches(func(file string) bool {
		for reader, files := range standsFor {
			if used[reader] && files.MatchString(file) {
				return true
			}
		}
		owner := g.owner(file)
		return file == "go.mod" || file == "go.sum" || owner == pkg || used[owner] && !isForTests(file) ||
			slices.ContainsFunc(named, func(start string) bool { return strings.HasPrefix(file, start) })
	}), err
}

func pathsNamedByTests(pkg string) (paths []string, err error) {
	files, _ := filepath.Glob(filepath.Join(pkg, "*_test.go")) // It fails only on a bad pattern.
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		for _, match := range outwardPath.FindAllSubmatch(source, -1) {
			// The root itself is named to build the command there.
			if named := path.Join(pkg, string(match[1])); named != "." {
				paths = append(paths, named)
			}
		}
	}
	return paths, nil
}
