// Package invariants switches on checks that find a broken structure where it breaks. The build tag invariants does
// that. It is off because the checks are too costly for production. Turn it on in tests, as .ci/test does, and to hunt
// a fault. Neither gain nor cost was measured. See journal/bugs/flaky-10.md.
package invariants
