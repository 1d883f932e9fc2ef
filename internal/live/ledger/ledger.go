// Package ledger counts the memory that a node's windows hold, and says which work must give way as it runs out.
//
// What is held depends on other users and on hidden rows. So it never fails a query: it only has the
// query try again later.
package ledger

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Ledger is the count of one node. Any number of goroutines may use it.
type Ledger struct {
	// held is about what the accounts hold, and working what long work in progress has made.
	held, working atomic.Int64
	// accounts counts those that hold anything.
	accounts atomic.Int64
}

// Bytes is about what all accounts hold, with the work in progress.
func (l *Ledger) Bytes() int64 { return l.held.Load() + l.working.Load() }

// Empty reports whether nothing is counted.
func (l *Ledger) Empty() bool {
	return l.held.Load() == 0 && l.working.Load() == 0 && l.accounts.Load() == 0
}

// Account is what a ledger has counted for one user.
type Account struct{ held, working int }

// step is how far a user's bytes may be from what its account has. It keeps ordinary commits from contending for the count.
const step = 2 << 10

// Hold brings an account up to date, and reports whether it grew.
func (l *Ledger) Hold(a *Account, bytes int) (grew bool) {
	more := bytes - a.held
	if more == 0 || max(more, -more) < step && bytes > 0 && a.held > 0 {
		return false
	}
	if a.held == 0 {
		l.accounts.Add(1)
	} else if bytes == 0 {
		l.accounts.Add(-1)
	}
	l.held.Add(int64(more))
	a.held = bytes
	return more > 0
}

// Work says what an account's work in progress has made, which is zero once that ends.
func (l *Ledger) Work(a *Account, bytes int) {
	if bytes != a.working {
		l.working.Add(int64(bytes - a.working))
		a.working = bytes
	}
}

// ErrFull is no verdict on a query, which should be tried again later.
var ErrFull = sqlerr.New(sqlerr.InsufficientResources, "this node has no memory to spare for the query")

// Demand is some work for a user.
type Demand struct {
	// Bytes is what the user holds now.
	Bytes int
	// Starts says that the work opens a window, and Grows that it has taken memory.
	Starts, Grows bool
}

// largeShare makes a user large once it holds this part of what the node may. A few large users
// must not lock out the many small ones, nor a new query end a live one. So as the node fills:
//
//	past 3/4 of its bound   large users start nothing
//	past the bound          nobody starts anything, and a large user that grows loses a query
//	past 5/4                so does any user that grows beyond the average
//
// Work in progress counts too. It takes several times its size until it is collected, so a large
// start is also refused while others have an eighth of the bound under way, and other work at a half.
const largeShare = 256

// Check fails with ErrFull if there is no room for some work under a bound. Zero is no bound.
func (l *Ledger) Check(a *Account, d Demand, bound int64) error {
	working := l.working.Load()
	total, others := l.held.Load()+working, working-int64(a.working)
	busy := int64(a.working) > bound/largeShare
	large := busy || int64(d.Bytes) > bound/largeShare
	var full bool
	switch {
	case bound == 0:
	case d.Starts:
		full = total > bound || large && total > bound/4*3 || busy && others > bound/8
	case busy || d.Grows:
		full = large && total > bound || total > bound/4*5 && int64(d.Bytes)*l.accounts.Load() > total || busy && others > bound/2
	}
	if full {
		return ErrFull
	}
	return nil
}
