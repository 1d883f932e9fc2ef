// Package host tests what Fanlight does to the PostgreSQL server that it follows, and what that
// server's owner can do to Fanlight. It has only tests, which use the command, the client and SQL.
package host
