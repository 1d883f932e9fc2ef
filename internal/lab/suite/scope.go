package main

import (
	"context"
	"slices"
)

// scope narrows a suite. The zero value leaves it whole.
type scope struct {
	// patterns are the go command's, such as ./e2e/...
	patterns []string
	// packages and tests may be nil.
	packages func(pkg string) (bool, error)
	tests    func(pkg, test string) bool
}

func (s scope) isWhole() bool { return len(s.patterns) == 0 && s.packages == nil }

func (s scope) hasPackage(pkg string) (bool, error) {
	if s.packages == nil {
		return true, nil
	}
	return s.packages(pkg)
}

func (s scope) hasTest(pkg, test string) bool { return s.tests == nil || s.tests(pkg, test) }

func (o *options) scope(ctx context.Context) (s scope, err error) {
	s.patterns = o.Packages
	if !o.Changed && !o.Stress {
		return s, nil
	}
	c, err := changeSince(ctx, o.Base)
	if err != nil {
		return s, err
	}
	if o.Stress {
		edited, err := c.editedFunctions(ctx)
		s.packages = func(pkg string) (bool, error) { return len(edited[pkg]) > 0, nil }
		s.tests = func(pkg, test string) bool { return slices.Contains(edited[pkg], test) }
		return s, err
	}
	graph, err := listImports(ctx)
	s.packages = func(pkg string) (bool, error) { return c.affects(graph, pkg) }
	return s, err
}
