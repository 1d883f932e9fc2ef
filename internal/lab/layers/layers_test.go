// Package layers holds the tests that imports run one way, and that Go's collector has one owner.
package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/fanlight/fanlight/"

// layers lists folders from the bottom up, along a commit's path. A package may import from its own
// folder and from lower layers, and not from another folder of its own layer. A folder is in one
// layer whole, so no two import each other. A format that two of them share goes in internal/format.
var layers = [][]string{
	{"internal/base", "workloads"},
	{"internal/sql"},
	{"internal/format"},
	{"internal/tables"},
	{"internal/follow"},
	{"internal/live", "client"},
	{"internal/serve"},
	{"internal/lab"},
	{"cmd", "e2e", "clients", "peers"},
}

// forbidden lists what a package must not depend on, even through others.
var forbidden = map[string][]string{
	// The product needs nothing of the laboratory, and reaches the stand-in only over a socket.
	"internal/serve/node": {"internal/lab"},
	// The audit judges windows and matching, so it shares nothing with them.
	"internal/lab/audit": {"internal/live/match", "internal/live/window", "internal/live/engine"},
	// The client needs no C compiler.
	"client": {"internal/sql/parse", "internal/tables/store"},
	// Windows own no sockets, and read the tables only through an interface.
	"internal/live/window": {"internal/serve", "internal/tables/store"},
	// The gateway knows the engine only through package delivery.
	"internal/serve/gateway": {"internal/live/engine", "internal/live/window", "internal/tables"},
}

func within(path, tree string) bool { return path == tree || strings.HasPrefix(path, tree+"/") }

// placeOf finds the folder that holds a package.
func placeOf(path string) (layer int, tree string) {
	for i, trees := range layers {
		for _, candidate := range trees {
			if within(path, candidate) {
				return i, candidate
			}
		}
	}
	return 0, ""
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

func TestNoFolderSpansLayers(t *testing.T) {
	trees := slices.Concat(layers...)
	for i, inner := range trees {
		for j, outer := range trees {
			if i != j && within(inner, outer) {
				t.Errorf("%s has a layer of its own, and lies in %s: move the package instead", inner, outer)
			}
		}
	}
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
