package hosts

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

const (
	// watchEvery is how often the session at another host is asked whether its server is still what it was.
	watchEvery = 100 * time.Millisecond
	// A host that is down is tried once in returnEvery. One that refuses logs each try, and gets one in refusedEvery.
	returnEvery, refusedEvery = 250 * time.Millisecond, time.Second
	// RevisitEvery is how long an open session can hide that its host has come to lead to another server, or hold up a smart shutdown.
	RevisitEvery = 2 * time.Second
)

// Watch is for the reader, as Check is. It keeps a session at each other host until ctx ends, and calls changed, from
// several goroutines, when one may have begun to take writes. A Check is then due.
func (l *List) Watch(ctx context.Context, streamed choice.Server, at net.Addr, changed func()) {
	var watching sync.WaitGroup
	for _, host := range l.rule.Hosts {
		if host != streamed.Host {
			watching.Go(func() { l.watchHost(ctx, host, streamed, at, func() { watching.Go(changed) }) })
		}
	}
	watching.Wait()
}

func (l *List) watchHost(ctx context.Context, host string, streamed choice.Server, at net.Addr, changed func()) {
	var last choice.Server
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil && ctx.Err() == nil; {
		if listensAt(ctx, l.logins[host], at) {
			pause = RevisitEvery
			continue
		}
		conn, found, _ := l.visit(ctx, host) // A Check reports the failure.
		isAlias := found.Run == streamed.Run
		if conn != nil && !isAlias {
			l.watched.Store(host, found)
		}
		if found.Refuses && !last.Refuses || found.State == choice.Writable && !isAlias && (last.State != choice.Writable || last.Run != found.Run) {
			changed()
		}
		last, pause = found, returnEvery
		switch {
		case isAlias: // The primary has no connection to spare.
			pause = RevisitEvery
		case found.Refuses, conn == nil && found.State == choice.Standby:
			pause = refusedEvery
		case conn != nil:
			l.stay(ctx, conn, found, changed)
			l.watched.Delete(host)
			pause = 0
		}
		if conn != nil {
			conn.Close(ctx)
		}
	}
}

// stay returns when a session has ended, or its host may lead elsewhere. Until then it answers for a host that refuses new
// logins, or is slow to give them.
func (l *List) stay(ctx context.Context, conn *pgconn.PgConn, found choice.Server, changed func()) {
	var turn sync.Mutex
	session := func(use func(*pgconn.PgConn) error) error {
		turn.Lock()
		defer turn.Unlock()
		return use(conn)
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	asking.Go(func() {
		defer leave()
		for same := true; same && wait.Sleep(ctx, RevisitEvery) == nil; {
			same = l.stillLeadsTo(ctx, found, session)
		}
	})
	standby := found.State == choice.Standby
	ask := func(conn *pgconn.PgConn) error {
		limited, cancel := context.WithTimeout(ctx, shortWait)
		defer cancel()
		err := conn.Exec(limited, "SELECT 1").Close() // The server reports a promotion with its answer.
		if err != nil || dburl.IsStandby(conn) == standby {
			return err
		}
		limited, cancel = context.WithTimeout(ctx, 2*longWait)
		defer cancel()
		promoted, err := describe(limited, conn)
		promoted.Host, standby = found.Host, false
		if err == nil {
			l.watched.Store(found.Host, promoted)
			changed()
		}
		return err
	}
	for open := true; open && wait.Sleep(ctx, watchEvery) == nil; {
		open = session(ask) == nil
	}
}

// stillLeadsTo logs in anew. Only that shows that a name has moved, or that a server waits for its sessions to end.
// A host that does not answer leads to no other server.
func (l *List) stillLeadsTo(ctx context.Context, known choice.Server, session Session) bool {
	conn, found, err := l.visit(ctx, known.Host)
	if conn != nil {
		conn.Close(ctx)
	}
	switch {
	case found.Refuses:
		return l.Owns(ctx, session, known.Host, err)
	case found.State == choice.Unreachable:
		return sqlState(err) != stateCannotConnectNow
	}
	return found.Run == known.Run
}
