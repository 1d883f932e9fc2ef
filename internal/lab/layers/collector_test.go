package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const collectorsOwner = "internal/base/memory"

// collectorCalls force Go's collector or set its limits.
var collectorCalls = map[string][]string{
	"runtime":       {"GC"},
	"runtime/debug": {"FreeOSMemory", "SetGCPercent", "SetMemoryLimit"},
}

// collectorCallsIn gives the uses of collectorCalls in a file's text, under whatever names it imports them.
func collectorCallsIn(t *testing.T, text string) (found []string) {
	if !strings.Contains(text, `"runtime`) {
		return nil
	}
	file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	byName := map[string][]string{}
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		name := path.Base(imported)
		if spec.Name != nil {
			name = spec.Name.Name
		}
		byName[name] = collectorCalls[imported]
	}
	for node := range ast.Preorder(file) {
		if selector, ok := node.(*ast.SelectorExpr); ok {
			if from, ok := selector.X.(*ast.Ident); ok && slices.Contains(byName[from.Name], selector.Sel.Name) {
				found = append(found, selector.Sel.Name)
			}
		}
	}
	return found
}

// It reads the files of every system and build tag. The laboratory's programs run no node, and may steer their own collectors.
func TestTheCollectorHasOneOwner(t *testing.T) {
	root, owned := os.DirFS("../../.."), 0
	for _, tree := range []string{"client", "cmd", "internal"} {
		err := fs.WalkDir(root, tree, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || within(name, "internal/lab") {
				return err
			}
			text, err := fs.ReadFile(root, name)
			calls := collectorCallsIn(t, string(text))
			if within(name, collectorsOwner) {
				owned += len(calls)
			} else if len(calls) > 0 {
				t.Errorf("%s uses %v: leave that to %s", name, calls, collectorsOwner)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if owned == 0 {
		t.Error("not even the owner's calls were found")
	}
}

func TestARenamedImportHidesNoCallOfTheCollector(t *testing.T) {
	const text = `package p; import (d "runtime/debug"; "runtime"); var _, _, _ = d.SetGCPercent, runtime.GC, runtime.Gosched`
	if got := collectorCallsIn(t, text); !slices.Equal(got, []string{"SetGCPercent", "GC"}) {
		t.Errorf("found %v", got)
	}
}
