// Package habits holds the checks of style that no linter offers.
package habits

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// hidesAssignment reports whether an if statement changes variables of which its condition tests none.
// A reader takes "if done = true; quiet {" for a test, and misses the change.
func hidesAssignment(statement *ast.IfStmt) bool {
	var targets []ast.Expr
	switch init := statement.Init.(type) {
	case *ast.IncDecStmt:
		targets = []ast.Expr{init.X}
	case *ast.AssignStmt:
		if init.Tok == token.DEFINE {
			return false
		}
		targets = init.Lhs
	default:
		return false
	}
	for node := range ast.Preorder(statement.Cond) {
		tested, ok := node.(ast.Expr)
		if ok && slices.ContainsFunc(targets, func(target ast.Expr) bool { return types.ExprString(target) == types.ExprString(tested) }) {
			return false
		}
	}
	return true
}

// hiddenAssignments finds such statements in a file, which it reads if source is nil.
func hiddenAssignments(t *testing.T, path string, source any) (places []token.Position) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	testkit.Check(t, err)
	for node := range ast.Preorder(file) {
		if statement, ok := node.(*ast.IfStmt); ok && hidesAssignment(statement) {
			places = append(places, files.Position(statement.Pos()))
		}
	}
	return places
}

func TestNoConditionHidesAnAssignment(t *testing.T) {
	testkit.Check(t, filepath.WalkDir("../../..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{".git", "bin", "dist", "node_modules"}, entry.Name()) && entry.IsDir():
			return fs.SkipDir
		case filepath.Ext(path) == ".go":
			for _, place := range hiddenAssignments(t, path, nil) {
				t.Errorf("%s: the condition does not test what is assigned, so write two statements", place)
			}
		}
		return nil
	}))
}

func TestHiddenAssignmentsAreToldFromTestedOnes(t *testing.T) {
	for head, want := range map[string]int{
		"if s.ended = false; !s.muted": 1,
		"if n++; full":                 1,
		"if a {} else if b = 1; c":     1,
		"if rows, err = f(); err != x": 0,
		"if s.n += 2; f(s.n) > 1":      0,
		"if n := f(); full":            0,
	} {
		if got := hiddenAssignments(t, "sample.go", "package p; func f() { "+head+" {} }"); len(got) != want {
			t.Errorf("%s: found %v", head, got)
		}
	}
}
