// Package jstest installs and builds the TypeScript client for the tests that need it.
package jstest

import (
	"os/exec"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/remake"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Require skips the test if Node.js is missing. Under CI it fails instead.
func Require(t testing.TB) {
	t.Helper()
	for _, program := range []string{"node", "npm"} {
		if _, err := exec.LookPath(program); err != nil {
			testkit.Lacks(t, "Node.js 20 or later, and there is no "+program+" on the PATH")
		}
	}
}

var project = remake.Client("js")

// Source is the directory of the npm package.
func Source() string { return string(project) }

// Build returns Source, with its node_modules and its dist up to date.
func Build(t testing.TB) string {
	t.Helper()
	Require(t)
	project.Make(t, "node_modules", []string{"package-lock.json"}, "npm", "ci", "--ignore-scripts")
	project.Make(t, "dist", []string{"package.json", "package-lock.json", "tsconfig.json", "src", "test", "bench", "example"}, "npm", "run", "build")
	return Source()
}

// Run runs a command in the package's directory, and returns all that it printed.
func Run(t testing.TB, command ...string) string {
	t.Helper()
	return project.Run(t, command...)
}
