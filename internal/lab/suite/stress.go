package main

import (
	"context"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
)

// editedFunctions gives, by package, the functions in test files that are new or have other source. One that only
// moved is neither, even if it went to another package.
func (c *change) editedFunctions(ctx context.Context) (map[string][]string, error) {
	type function struct{ pkg, name, source string }
	var present []function
	existed := map[string]bool{}
	for _, file := range c.files {
		if !strings.HasSuffix(file, "_test.go") {
			continue
		}
		before, err := c.before(ctx, file)
		if err != nil {
			return nil, err
		}
		for _, source := range functionsIn(before) {
			existed[source] = true
		}
		now, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for name, source := range functionsIn(string(now)) {
			present = append(present, function{path.Dir(file), name, source})
		}
	}
	edited := map[string][]string{}
	for _, f := range present {
		if !existed[f.source] {
			edited[f.pkg] = append(edited[f.pkg], f.name)
		}
	}
	return edited, nil
}

// functionsIn gives the source of each of a file's functions, by its name.
func functionsIn(source string) map[string]string {
	functions := map[string]string{}
	file, _ := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution) // The compiler reports mistakes.
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil {
			functions[f.Name.Name] = source[f.Pos()-file.FileStart : min(f.End(), file.FileEnd)-file.FileStart]
		}
	}
	return functions
}

// repeated gives some copies of each job. Each is a process of its own, as in any other run.
func repeated(jobs []*job, count int) (copies []*job) {
	for range count {
		for _, j := range jobs {
			copies = append(copies, new(*j))
		}
	}
	return copies
}

// occupy keeps a thread busy on each core until ctx ends, so that a job there gets about half of it.
func occupy(ctx context.Context, cores []int) {
	for _, core := range cores {
		go func() {
			// If this core cannot be chosen, the jobs fail for the same reason.
			_ = onCores([]int{core}, func() error {
				for ctx.Err() == nil { //nolint:revive // Asking is the load.
				}
				return nil
			})
		}()
	}
}
