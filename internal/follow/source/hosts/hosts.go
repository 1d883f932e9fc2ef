// Package hosts keeps a node's logins on the primary, when the database's URL lists several servers. It asks them
// all, has package choice decide, and holds the record. With one host it leaves logins alone.
package hosts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

const (
	// CheckEvery is how often the reader must call Check. A choice that nobody has used for that long is made again.
	CheckEvery = 10 * time.Second
	// promotionWait is how long Name waits for its host to take writes, since a hook may run before the promotion ends.
	promotionWait, promotionPoll = 10 * time.Second, 250 * time.Millisecond
	// stoppingWait is how long a host has to say that it is shutting down.
	stoppingWait = 250 * time.Millisecond
)

// ErrOutdated means that a session is not on the server to follow. The next login chooses again.
var ErrOutdated = errors.New("the server is not known to be the primary")

// Config describes a List.
type Config struct {
	// Login lists the hosts. The sessions that ask them are copies of it.
	Login *pgconn.Config
	// Passwords gives those to try, in order.
	Passwords func() []string
	// Fenced is choice.Rule's.
	Fenced bool
	// Stored is what Record last gave, before the node restarted.
	Stored lsn.Timeline
	// Withdrawn is called when news rules out the chosen server. It must not call the List.
	Withdrawn func(error)
}

// List is the hosts of one URL. Its methods may be called concurrently.
type List struct {
	rule      choice.Rule
	logins    map[string]*pgconn.Config
	passwords func() []string
	withdrawn func(error)
	// choosing makes logins share a survey.
	choosing *semaphore.Weighted
	// watched has a choice.Server for each host at which Watch has a session.
	watched sync.Map
	// forks has a fork for each forkKey that has been answered.
	forks       sync.Map
	askingForks singleflight.Group

	mu     sync.Mutex
	record lsn.Timeline
	// chosen is Unreachable while there is no choice. Otherwise the rule holds for it.
	chosen choice.Server
	usedAt time.Time
	// lost is set once a login there has failed. Sessions that are open stay good, as after a change of the password.
	lost bool
	// doubt is why the last survey chose none, if it takes an operator. News ends it.
	doubt   error
	doubtAt time.Time
	// met has the newest last.
	met []acquaintance
}

// New does not connect.
func New(config Config) *List {
	l := &List{passwords: config.Passwords, withdrawn: config.Withdrawn, choosing: semaphore.NewWeighted(1)}
	l.rule.Hosts, l.logins = dburl.EachHost(config.Login)
	l.rule.Fenced = config.Fenced
	l.record = l.rule.Recall(config.Stored)
	return l
}

// Several reports whether there is anything to choose.
func (l *List) Several() bool { return len(l.rule.Hosts) > 1 }

// Record gives the cluster's record, as far as this node knows it.
func (l *List) Record() lsn.Timeline {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.record
}

// Learn takes a peer's Record.
func (l *List) Learn(told lsn.Timeline) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rule.Accepts(l.record, told) {
		l.revise(told, ErrOutdated)
	}
	l.record = choice.Merged(l.record, told)
}

// Contradicts is choice.Rule's, for a peer's Record.
func (l *List) Contradicts(told lsn.Timeline) bool { return l.rule.Contradicts(l.Record(), told) }

// revise is called with mu held.
func (l *List) revise(next lsn.Timeline, why error) {
	if next.Host != "" && (next.Host != l.record.Host || next.Branch != l.record.Branch) {
		slog.Info("nodes follow this host of --db", "host", next.Host, "timeline", next.Number)
	}
	l.record, l.doubt = choice.Merged(next, l.record), nil
	if !l.rule.Holds(next, l.chosen) {
		l.withdraw(why)
	}
}

// withdraw is called with mu held.
func (l *List) withdraw(why error) {
	if l.chosen.State == choice.Writable {
		l.chosen = choice.Server{}
		l.withdrawn(why)
	}
}

// Doubt says why no server is followed and what to run, if this node has lately found that it takes an operator.
func (l *List) Doubt() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doubt == nil || time.Since(l.doubtAt) > CheckEvery {
		return ""
	}
	return l.doubt.Error()
}

// Chosen gives the server that sessions are on, and whether a new login can go there without a survey.
func (l *List) Chosen() (choice.Server, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.chosen, l.chosen.State == choice.Writable && !l.lost && time.Since(l.usedAt) < CheckEvery
}

// Aim points a login at the primary's host alone. It asks the hosts first, unless a choice stands.
func (l *List) Aim(ctx context.Context, login *pgconn.Config) error {
	if !l.Several() {
		return nil
	}
	if err := l.choosing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.choosing.Release(1)
	for {
		if chosen, stands := l.Chosen(); stands {
			l.aimAt(chosen.Host, login)
			return nil
		}
		known := l.Record()
		found, err := l.survey(ctx, longWait, known, nil, func(seen []choice.Server) bool {
			_, _, err := l.rule.Choose(known, seen)
			return err == nil
		})
		if err == nil {
			err = l.decide(known, found)
		}
		if err != nil && !errors.Is(err, errRecordChanged) {
			return err
		}
	}
}

// AimAtChosen is Aim with no survey, at the server that sessions are on. It reports whether there is one.
func (l *List) AimAtChosen(login *pgconn.Config) bool {
	chosen, _ := l.Chosen()
	if chosen.State == choice.Writable {
		l.aimAt(chosen.Host, login)
	}
	return chosen.State == choice.Writable || !l.Several()
}

func (l *List) aimAt(host string, login *pgconn.Config) {
	at := l.logins[host].Copy()
	login.Host, login.Port, login.TLSConfig, login.Fallbacks = at.Host, at.Port, at.TLSConfig, at.Fallbacks
}

func (l *List) decide(known lsn.Timeline, found answers) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.record.Replaces(known) {
		return errRecordChanged
	}
	chosen, next, err := l.rule.Choose(known, found.servers)
	if err == nil {
		l.revise(next, ErrOutdated)
		l.chosen, l.usedAt, l.lost = chosen, time.Now(), false
		return nil
	}
	explained := found.explain(err, known)
	l.revise(next, explained)
	if errors.Is(err, choice.ErrUndecided) {
		l.doubt, l.doubtAt = err, time.Now()
		l.withdraw(explained)
	}
	return explained
}

// Vet fails for a session that is not on the chosen server, and otherwise counts as a use of the choice.
func (l *List) Vet(ctx context.Context, conn *pgconn.PgConn) error {
	if !l.Several() {
		return nil
	}
	identity, err := Identify(ctx, conn)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if identity != l.chosen.Run || time.Since(l.usedAt) >= CheckEvery {
		return ErrOutdated
	}
	l.usedAt = time.Now()
	return nil
}

// Lost notes that a login has failed, so that the next one asks all hosts.
func (l *List) Lost() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost = true
}

// Check is for the reader, whose stream comes from a server at an address. It asks the other hosts, and withdraws
// the choice if one takes writes too, or may. It gives those that are standbys.
func (l *List) Check(ctx context.Context, streamed choice.Server, at net.Addr) (standbys []choice.Server, err error) {
	known := l.Record()
	if !l.rule.Holds(known, streamed) {
		return nil, ErrOutdated
	}
	var given []choice.Server // This spares the primary a connection beyond those that the cluster may have.
	for _, host := range l.rule.Hosts {
		if host == streamed.Host || listensAt(ctx, l.logins[host], at) {
			alias := streamed
			alias.Host = host
			given = append(given, alias)
		} else if watched, ok := l.watched.Load(host); ok && watched.(choice.Server).State == choice.Writable {
			given = append(given, watched.(choice.Server)) // A new login may take longer than the survey.
		}
	}
	found, err := l.survey(ctx, longWait, known, given, func(seen []choice.Server) bool {
		_, _, err := l.rule.Choose(known, seen)
		return err != nil
	})
	if err == nil {
		err = l.decide(known, found)
	}
	if errors.Is(err, errRecordChanged) {
		return l.Check(ctx, streamed, at)
	}
	for i, server := range found.servers {
		if server.State == choice.Standby {
			standbys = append(standbys, server)
		} else if server.Refuses && err == nil {
			slog.Warn("a host in --db refuses the login, so its promotion would go unseen", "host", server.Host, "error", found.failures[i])
		}
	}
	return standbys, err
}

func listensAt(ctx context.Context, login *pgconn.Config, at net.Addr) bool {
	if network, path := pgconn.NetworkAddress(login.Host, login.Port); network == "unix" {
		return path == at.String()
	}
	addresses, _ := login.LookupFunc(ctx, login.Host) // Then the login fails too.
	return slices.ContainsFunc(addresses, func(address string) bool {
		return net.JoinHostPort(address, strconv.Itoa(int(login.Port))) == at.String()
	})
}

// Stopping reports whether a host is shutting down, or has just done so.
func (l *List) Stopping(host string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), stoppingWait)
	defer cancel()
	conn, err := l.LogIn(ctx, host)
	if err == nil {
		conn.Close(ctx)
		return false
	}
	return sqlState(err) == stateCannotConnectNow || sqlState(err) == "" && ctx.Err() == nil
}

// Saw notes that a server took writes when its log was at a position.
func (l *List) Saw(server choice.Server, at lsn.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	server.Position = at
	l.record = choice.Saw(l.record, server)
}

// Ended notes that a server has ended its stream in order, with its log at end.
func (l *List) Ended(streamed choice.Server, end lsn.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.revise(choice.Ended(l.record, streamed, end), ErrOutdated)
}

// Name takes the operator's word that a host is the primary, and gives the new record. That host must take writes.
func (l *List) Name(ctx context.Context, name string) (lsn.Timeline, error) {
	host, err := l.rule.Find(name)
	if err != nil {
		return lsn.Timeline{}, err
	}
	i := slices.Index(l.rule.Hosts, host)
	writes := func(seen []choice.Server) bool { return seen[i].State == choice.Writable }
	for began := time.Now(); ; {
		known := l.Record()
		found, err := l.survey(ctx, promotionWait, known, nil, func(seen []choice.Server) bool {
			// Only a rival that answers can be ruled out. Check waits for a slow one, and would find it again.
			awaited := func(s choice.Server) bool {
				return s.State == choice.Unreachable && slices.Contains(known.Rivals, s.Host)
			}
			return writes(seen) && !slices.ContainsFunc(seen, awaited)
		})
		switch {
		case errors.Is(err, errRecordChanged):
		case err != nil:
			return lsn.Timeline{}, err
		case writes(found.servers):
			return l.name(found.servers, found.servers[i]), nil
		case time.Since(began) > promotionWait:
			return lsn.Timeline{}, fmt.Errorf("%s takes no writes, so nothing has changed: %w", host, found.failures[i])
		}
		if err := wait.Sleep(ctx, promotionPoll); err != nil {
			return lsn.Timeline{}, err
		}
	}
}

func (l *List) name(seen []choice.Server, named choice.Server) lsn.Timeline {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.revise(l.rule.Name(l.record, seen, named, uint64(time.Now().UnixMicro())), ErrOutdated)
	return l.record
}
