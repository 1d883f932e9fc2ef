// Package layers holds the test that imports run one way.
package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/fanlight/fanlight/"

// layers lists package trees from the bottom up, along a commit's path. A package may import from
// its own tree and from lower layers, and not from another tree of its own layer.
var layers = [][]string{
	{"internal/wait", "internal/nonblock", "internal/testkit", "workloads"},
	{"internal/lsn", "internal/vfs", "internal/pgtest", "internal/jstest", "internal/doctest", "internal/browsertest"},
	{"internal/sql", "internal/changelog"},
	{"internal/entry", "internal/delivery"},
	{"internal/store", "internal/protocol", "internal/auth"},
	{"internal/primary", "internal/source", "internal/match", "internal/gateway", "client"},
	{"internal/cluster", "internal/window", "internal/audit", "internal/workload", "internal/local", "internal/watch", "internal/check"},
	{"internal/engine", "internal/demo", "internal/bench"},
	{"internal/node", "internal/sql/sqltest"},
	{"cmd", "e2e", "clients", "peers", "internal/layers"},
}

// forbidden lists what a package must not depend on, even through others.
var forbidden = map[string][]string{
	// The engine reaches the stand-in only over a socket.
	"internal/node": {"internal/primary"},
	// The audit judges windows and matching, so it shares nothing with them.
	"internal/audit": {"internal/match", "internal/window", "internal/engine"},
	// The client needs no C compiler.
	"client": {"internal/sql/parse", "internal/store"},
	// Windows own no sockets.
	"internal/window": {"internal/gateway", "internal/store"},
}

func within(path, tree string) bool { return path == tree || strings.HasPrefix(path, tree+"/") }

// placeOf finds the longest tree that holds a package.
func placeOf(path string) (layer int, tree string) {
	for i, trees := range layers {
		for _, candidate := range trees {
			if within(path, candidate) && len(candidate) > len(tree) {
				layer, tree = i, candidate
			}
		}
	}
	return layer, tree
}

// list gives each package's own packages in a field of go list.
func list(t *testing.T, field string) map[string][]string {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	packages := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		var own []string
		for path := range strings.FieldsSeq(line) {
			if short, ok := strings.CutPrefix(path, module); ok {
				own = append(own, short)
			}
		}
		packages[own[0]] = own[1:]
	}
	return packages
}

func TestImportsRunOneWay(t *testing.T) {
	for path, imports := range list(t, "Imports") {
		layer, tree := placeOf(path)
		if tree == "" {
			t.Errorf("%s is in no layer", path)
			continue
		}
		for _, imported := range imports {
			if importedLayer, importedTree := placeOf(imported); importedTree != tree && importedLayer >= layer {
				t.Errorf("%s imports %s, which is not below it", path, imported)
			}
		}
	}
}

func TestIndependentPartsStayApart(t *testing.T) {
	dependencies := list(t, "Deps")
	for path, trees := range forbidden {
		if len(dependencies[path]) == 0 {
			t.Errorf("there is no package %s", path)
		}
		for _, tree := range trees {
			if slices.ContainsFunc(dependencies[path], func(dependency string) bool { return within(dependency, tree) }) {
				t.Errorf("%s depends on %s", path, tree)
			}
		}
	}
}
