package catalog

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// eachFunction visits the functions of the source files under a folder.
func eachFunction(t *testing.T, root string, visit func(file string, f *ast.FuncDecl)) {
	t.Helper()
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			return err
		}
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok {
				visit(path, f)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// selected lists what a function selects from variables or fields with certain names.
func selected(f *ast.FuncDecl, from ...string) (names []string) {
	for node := range ast.Preorder(f) {
		selector, ok := node.(*ast.SelectorExpr)
		if !ok {
			continue
		}
		holder, _ := selector.X.(*ast.Ident)
		if outer, ok := selector.X.(*ast.SelectorExpr); ok {
			holder = outer.Sel
		}
		if holder != nil && slices.Contains(from, holder.Name) {
			names = append(names, selector.Sel.Name)
		}
	}
	return names
}

func isFieldWithNames(name string) bool {
	field, found := reflect.TypeFor[Catalog]().FieldByName(name)
	return found && hasNames(field)
}

// unrecorded lists the methods that planning has no use for.
var unrecorded = []string{
	"Copying", "AnyCopying", "CopyingAmong", "Partitionings", "WithAncestors", "FitBacklog", "Marking", "Drifting", "withoutIndexes", "Upgrade", "AssumingDefaults",
	"members", "disownAltered", "restoreNewerKeys", "ShippedLines",
}

func TestEveryLookUpIsRecorded(t *testing.T) {
	lookUps := 0
	eachFunction(t, ".", func(file string, f *ast.FuncDecl) {
		names := selected(f, "c", "cat")
		if !slices.ContainsFunc(names, isFieldWithNames) || slices.Contains(unrecorded, f.Name.Name) {
			return
		}
		lookUps++
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "consult") }) {
			t.Errorf("%s: %s must call c.consult with the name that it looks for", file, f.Name.Name)
		}
	})
	if lookUps < 10 {
		t.Errorf("found only %d look-ups", lookUps)
	}
}

func TestPlanningReadsNamesOnlyThroughLookUps(t *testing.T) {
	calls := 0
	eachFunction(t, "../planner", func(file string, f *ast.FuncDecl) {
		for _, name := range selected(f, "catalog", "cat") {
			calls++
			if isFieldWithNames(name) || slices.Contains(unrecorded, name) {
				t.Errorf("%s: %s reads the catalog's %s unrecorded: give Catalog a method that calls c.consult", file, f.Name.Name, name)
			}
		}
	})
	if calls < 10 {
		t.Errorf("found only %d uses of the catalog", calls)
	}
}
