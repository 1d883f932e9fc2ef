//go:build !invariants

package invariants

// Enabled is constant, so the compiler drops what it guards.
const Enabled = false
