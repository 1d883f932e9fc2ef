// Package costtest holds the generated test of what queries cost. It counts rows and bytes, and never
// reads a clock. docs/internals/cost-test.md says how to run it.
package costtest
