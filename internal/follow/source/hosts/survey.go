package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

const (
	// shortWait is how long a survey waits for all hosts, if those that have answered are enough.
	shortWait = 2 * time.Second
	// longWait ends it, unless the operator has asked. It is less than a node gives a call, so that the call can tell why it failed.
	longWait = 4 * time.Second
	// slowestVisit bounds the visit to a host that keeps answering.
	slowestVisit = time.Minute
	// lookEvery is how often a survey looks whether it is over.
	lookEvery = 50 * time.Millisecond
)

var (
	errNoAnswer      = errors.New("no answer")
	errRecordChanged = errors.New("there is news of the primary")
)

// answers has each host's, in the URL's order. A host that takes no writes has a failure.
type answers struct {
	servers  []choice.Server
	failures []error
}

// survey asks all hosts at once, but for those whose answers are given. After shortWait it stops as soon as it has enough.
// If the primary's answer is given, it stops as soon as that, since results are live meanwhile. No other server can then be its successor.
// It fails if the record changes meanwhile, because the answers may then be older than the record.
func (l *List) survey(ctx context.Context, limit time.Duration, known lsn.Timeline, given []choice.Server, enough func([]choice.Server) bool) (answers, error) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	hosts, leastWait, left := l.rule.Hosts, shortWait, known
	if len(given) > 0 {
		leastWait, left = 0, lsn.Timeline{}
	}
	all := answers{make([]choice.Server, len(hosts)), make([]error, len(hosts))}
	arrivals, awaited := make(chan func(), len(hosts)), 0
	for i, host := range hosts {
		if at := slices.IndexFunc(given, func(s choice.Server) bool { return s.Host == host }); at >= 0 {
			all.servers[i] = given[at]
			continue
		}
		all.servers[i].Host, all.failures[i] = host, errNoAnswer
		awaited++
		go func() {
			server, err := l.ask(limited, host, left)
			arrivals <- func() { all.servers[i], all.failures[i] = server, err }
		}()
	}
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for began := time.Now(); awaited > 0 && limited.Err() == nil && (time.Since(began) < leastWait || !enough(all.servers)); {
		select {
		case note := <-arrivals:
			note()
			awaited--
		case <-looks.C:
		}
		if l.Record().Replaces(known) {
			return all, errRecordChanged
		}
	}
	return all, ctx.Err()
}

// explain adds each host's failure to an error of the choice. It wraps only those that speak for the database as a whole:
// a node stops if that refuses its first login, and must not stop because some other host does.
func (a answers) explain(err error, known lsn.Timeline) error {
	noWriter := errors.Is(err, choice.ErrNoWriter)
	for i, failure := range a.failures {
		host := a.servers[i].Host
		if noWriter && (known.Number == 0 || host == known.Host) {
			err = fmt.Errorf("%w\n%s: %w", err, host, failure)
		} else if failure != nil {
			err = fmt.Errorf("%w\n%s: %s", err, host, failure.Error())
		}
	}
	return err
}
