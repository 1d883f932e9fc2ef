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
	// stoppingEvery is how long that session can keep its server from a smart shutdown.
	stoppingEvery = 2 * time.Second
)

// Watch is for the reader, as Check is. It keeps a session at each other host until ctx ends, and calls changed, from
// several goroutines, when one may have begun to take writes. A Check is then due.
func (l *List) Watch(ctx context.Context, streamed choice.Server, at net.Addr, changed func()) {
	var watching sync.WaitGroup
	for _, host := range l.rule.Hosts {
		if host != streamed.Host && !listensAt(ctx, l.logins[host], at) {
			watching.Go(func() { l.watchHost(ctx, host, streamed, func() { watching.Go(changed) }) })
		}
	}
	watching.Wait()
}

func (l *List) watchHost(ctx context.Context, host string, streamed choice.Server, changed func()) {
	var last choice.Server
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil && ctx.Err() == nil; {
		limited, cancel := context.WithTimeout(ctx, longWait)
		conn, found, _ := l.visit(limited, host) // A Check reports the failure.
		cancel()
		isAlias := found.Run == streamed.Run
		if found.Refuses && !last.Refuses || found.State == choice.Writable && !isAlias && (last.State != choice.Writable || last.Run != found.Run) {
			changed()
		}
		last, pause = found, returnEvery
		switch {
		case isAlias: // The primary has no connection to spare.
			pause = CheckEvery
		case found.Refuses, conn == nil && found.State == choice.Standby:
			pause = refusedEvery
		case conn != nil:
			l.stay(ctx, conn, found)
			pause = 0
		}
		if conn != nil {
			conn.Close(ctx)
		}
	}
}

// stay returns when a session has ended, or its server has been promoted. Until then it answers for a host that refuses new logins.
func (l *List) stay(ctx context.Context, conn *pgconn.PgConn, found choice.Server) {
	l.watched.Store(found.Host, found)
	defer l.watched.Delete(found.Host)
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	asking.Go(func() { l.awaitStopping(ctx, found.Host); leave() })
	for wait.Sleep(ctx, watchEvery) == nil {
		limited, cancel := context.WithTimeout(ctx, shortWait)
		err := conn.Exec(limited, "SELECT 1").Close() // The server reports a promotion with its answer.
		if cancel(); err != nil || dburl.IsStandby(conn) != (found.State == choice.Standby) {
			return
		}
	}
}

// awaitStopping returns when a host waits for its sessions to end, which it tells only to a new login.
func (l *List) awaitStopping(ctx context.Context, host string) {
	for wait.Sleep(ctx, stoppingEvery) == nil {
		conn, err := l.LogIn(ctx, host)
		if err == nil {
			conn.Close(ctx)
		} else if sqlState(err) == stateCannotConnectNow {
			return
		}
	}
}
