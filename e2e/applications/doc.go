// Package applications runs the applications of testdata/applications, which were written with no
// regard for what Fanlight supports, and compares their answers with PostgreSQL's. It has only tests.
package applications
