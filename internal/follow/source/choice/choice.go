// Package choice decides which of several listed servers a cluster follows. It is pure: the caller asks the servers,
// and keeps the record.
//
// A former primary has no trace of the promotion that replaced it, and a drill looks like a failover. So every ranking of
// servers is wrong in some case. A server is followed only on the grounds that [Rule.Choose] lists, and otherwise none is.
package choice

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// State is how a host answered.
type State int

// The states. A host that is full or refuses the login is Unreachable too.
const (
	Unreachable State = iota
	Standby
	Writable
)

// Server is what one listed host answered.
type Server struct {
	Host  string
	State State
	lsn.Branch
	// Run names the server until it restarts, and is the same at all hosts that lead to it.
	Run uint64
	// Streams is set for a standby that is receiving a log.
	Streams bool
	// Refuses is set for an Unreachable server that is up, and turns the login away.
	Refuses bool
	// Position is how far a Writable server's log went.
	Position lsn.Position
	// Fork is where the server's history left the recorded timeline. StoppedAt is where a shutdown's checkpoint is, if
	// that is the last record before. They are needed only if [NeedsFork] says so.
	Fork, StoppedAt lsn.Position
}

// Errors of Choose.
var (
	ErrNoWriter  = errors.New("no host in --db takes writes")
	ErrUndecided = errors.New("the primary is not known")
)

// Rule is the operator's configuration.
type Rule struct {
	Hosts []string
	// Fenced says that a listed standby is promoted only once the primary has been stopped for good.
	Fenced bool
}

// Choose takes an answer for each of the Hosts. It gives the server to follow, and the next record even with an error.
//
// That server is the only one that takes writes, apart from those that the operator has ruled out. No other host that was
// seen to take writes may be unaccounted for, nor one that refuses the login. And one of these holds:
//   - Every other host is its standby.
//   - It is the recorded server, which it may be by [Rule.Name].
//   - The recorded server ended the stream in order, and this one's timeline forks past that end.
//   - This one's timeline forks at a shutdown of the recorded server, which no node has seen take writes since.
//   - The rule is Fenced, and this one's timeline is later than the recorded one.
func (r Rule) Choose(known lsn.Timeline, seen []Server) (Server, lsn.Timeline, error) {
	known = noteAnswers(known, seen)
	all := writers(known, seen)
	if len(all) == 0 {
		return Server{}, known, ErrNoWriter
	}
	if len(all) == 1 && !isRecorded(known, all[0]) && len(unexplained(known, all[0], seen)) == 0 {
		return all[0], moved(known, all[0], nil), nil
	}
	candidates := slices.DeleteFunc(slices.Clone(all), func(s Server) bool { return isFormer(known, s) })
	known = noteRivals(known, seen, candidates)
	if len(candidates) > 0 && isRecorded(known, candidates[0]) {
		known = resumed(known)
	}
	switch len(candidates) {
	case 0:
		return Server{}, known, undecided(all, "%s takes writes, but has been replaced by %s, which no longer does", all[0].Host, known.Host)
	case 1:
	default:
		return Server{}, known, undecided(candidates, "%s take writes", strings.Join(hostsOf(candidates), " and "))
	}
	only := candidates[0]
	rivals := slices.DeleteFunc(r.rivals(known), func(host string) bool { return leadsTo(seen, host, only) })
	unknown := slices.DeleteFunc(refusing(seen), func(host string) bool { return r.Fenced || slices.Contains(known.Excused, host) })
	switch {
	case len(rivals) > 0:
		return Server{}, known, undecided(candidates, "%s takes writes, and so did %s", only.Host, strings.Join(rivals, " and "))
	case len(unknown) > 0:
		return Server{}, known, undecided(candidates, "%s takes writes, but the primary may be %s, where the login is refused", only.Host, strings.Join(unknown, " or "))
	case isRecorded(known, only):
		return only, known, nil
	case succeeds(known, only), r.Fenced && (known.Number == 0 || isLater(known, only)):
		return only, moved(known, only, known.Former), nil
	}
	return Server{}, known, undecided(candidates, "%s takes writes, but the primary may be %s", only.Host, strings.Join(unexplained(known, only, seen), " or "))
}

// Holds reports whether a server that was chosen earlier may still be followed, without asking the others again.
func (r Rule) Holds(known lsn.Timeline, chosen Server) bool {
	return isRecorded(known, chosen) && known.EndedAt == 0 && len(r.rivals(known)) == 0
}

// NeedsFork reports whether Choose will look at a server's Fork.
func NeedsFork(known lsn.Timeline, s Server) bool {
	return (known.EndedAt != 0 || known.SeenAt != 0) && s.State == Writable && isLater(known, s)
}

// succeeds reports whether the recorded server stopped cleanly, and this one has all of its log.
func succeeds(known lsn.Timeline, s Server) bool {
	if !NeedsFork(known, s) || s.Fork < known.EndedAt {
		return false
	}
	return known.EndedAt != 0 || s.StoppedAt >= known.SeenAt
}

func refusing(seen []Server) []string {
	return hostsOf(slices.DeleteFunc(slices.Clone(seen), func(s Server) bool { return !s.Refuses }))
}

// rivals leaves out those that are no longer listed.
func (r Rule) rivals(known lsn.Timeline) []string {
	return slices.DeleteFunc(slices.Clone(known.Rivals), func(host string) bool { return !slices.Contains(r.Hosts, host) })
}

// writers gives each server that takes writes once. The recorded one is first, and has its recorded host.
func writers(known lsn.Timeline, seen []Server) (found []Server) {
	if i := slices.IndexFunc(seen, func(s Server) bool { return isRecorded(known, s) }); i >= 0 {
		found = append(found, seen[i])
	}
	for _, s := range seen {
		if s.State == Writable && !slices.ContainsFunc(found, func(other Server) bool { return other.Run == s.Run }) {
			found = append(found, s)
		}
	}
	return found
}

// unexplained gives the hosts that lead neither to a server nor to a standby of it.
func unexplained(known lsn.Timeline, primary Server, seen []Server) (hosts []string) {
	// A standby that gets no log may be the real primary, starting in recovery. It is then on its way to a timeline that it
	// does not show yet, or on the one that a drill has left.
	trustIdle := known.Number == 0 || isLater(known, primary)
	for _, s := range seen {
		behind := s.Number != 0 && s.Number < primary.Number
		standsBy := mayStandBy(s, primary.Branch) && (s.Streams || trustIdle && !behind)
		if !standsBy && !leadsTo(seen, s.Host, primary) {
			hosts = append(hosts, s.Host)
		}
	}
	return hosts
}

func mayStandBy(s Server, primary lsn.Branch) bool {
	return s.State == Standby && s.Shares(primary) && s.Number <= primary.Number
}

func leadsTo(seen []Server, host string, writer Server) bool {
	return slices.ContainsFunc(seen, func(s Server) bool { return s.Host == host && s.State == Writable && s.Run == writer.Run })
}

func isRecorded(known lsn.Timeline, s Server) bool {
	return s.State == Writable && s.Host == known.Host && s.Number == known.Number && s.Shares(known.Branch)
}

func isLater(known lsn.Timeline, s Server) bool {
	return s.Shares(known.Branch) && s.Number > known.Number
}

func isFormer(known lsn.Timeline, s Server) bool {
	return slices.ContainsFunc(known.Former, func(f lsn.Former) bool {
		return f.Host == s.Host && f.Branch == s.Branch && (f.Run == 0 || f.Run == s.Run)
	})
}

func hostsOf(servers []Server) (hosts []string) {
	for _, s := range servers {
		hosts = append(hosts, s.Host)
	}
	return hosts
}

// undecided gives the reason, and the command for each server that could be the primary.
func undecided(candidates []Server, format string, args ...any) error {
	commands := "fanlight follow " + strings.Join(hostsOf(candidates), ", or fanlight follow ")
	if len(candidates) == 1 {
		return fmt.Errorf("%w: %s. If %s is the primary, run: %s", ErrUndecided, fmt.Sprintf(format, args...), candidates[0].Host, commands)
	}
	return fmt.Errorf("%w: %s. To name the primary, run: %s", ErrUndecided, fmt.Sprintf(format, args...), commands)
}
