//go:build !gentlemarking

package memory

// gentleCycles keep a node with little spare CPU from falling behind in each collection, and need less memory. They take
// changes to Go's runtime, which `go install` cannot make: build with internal/lab/build. See journal/marking-in-turns.md.
var gentleCycles *cycleControls
