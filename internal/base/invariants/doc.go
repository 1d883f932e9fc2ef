// Package invariants switches on checks that are too costly for production. The build tag
// invariants does that, and the tests are run with it.
package invariants
