package choice

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Recall takes a record from a node's disk. One that the URL has left behind is given up, because nothing keeps it
// true, and it would mislead if the host were listed again.
func (r Rule) Recall(stored lsn.Timeline) lsn.Timeline {
	if stored.Host == "" || r.concerns(stored) {
		return stored
	}
	return lsn.Timeline{Epoch: stored.Epoch + 1}
}

// Accepts reports whether a peer's record replaces the node's own. One of an unlisted host may be another database's,
// and so may the epoch of one that was given up.
func (r Rule) Accepts(known, told lsn.Timeline) bool {
	return (known.Host == "" || told.Replaces(known)) && r.concerns(told)
}

// Contradicts reports whether a peer follows another of the listed servers than the node's own record has.
func (r Rule) Contradicts(known, told lsn.Timeline) bool {
	return r.concerns(told) && told.Number != 0 && !isRecorded(known, Server{Host: told.Host, State: Writable, Branch: told.Branch})
}

func (r Rule) concerns(record lsn.Timeline) bool {
	return len(r.Hosts) > 1 && slices.Contains(r.Hosts, record.Host)
}

// Find gives the listed host that an operator means. The port may be left out where that leaves one host.
func (r Rule) Find(name string) (string, error) {
	matches := slices.DeleteFunc(slices.Clone(r.Hosts), func(host string) bool {
		bare := strings.Trim(host[:strings.LastIndex(host, ":")], "[]")
		return !strings.EqualFold(host, name) && !strings.EqualFold(bare, strings.Trim(name, "[]"))
	})
	switch {
	case len(r.Hosts) == 1:
		return "", fmt.Errorf("--db lists only %s, and nodes follow whichever server answers there", r.Hosts[0])
	case len(matches) != 1:
		return "", fmt.Errorf("%q does not name one of the hosts in --db, which are %s", name, strings.Join(r.Hosts, ", "))
	}
	return matches[0], nil
}

// Name records the operator's word that a server, which is among those seen and takes writes, is the primary.
//
// The epoch rises to at least the clock's reading. So the word also overrules a peer that this node has yet to hear.
func (r Rule) Name(known lsn.Timeline, seen []Server, named Server, unixMicros uint64) lsn.Timeline {
	var former []lsn.Former
	for _, s := range seen {
		entry := ruleOut(known, s, named)
		if entry.Number != 0 && !leadsTo(seen, s.Host, named) {
			former = append(former, entry)
		}
	}
	next := moved(known, named, former)
	next.Epoch = max(next.Epoch, unixMicros)
	next.Excused = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known.Excused, refusing(seen)))))
	return next
}

// ruleOut gives the entry for another host than the named one, or none.
//
// It lasts only where the next primary cannot look the same: for an earlier timeline, and for a system that the cluster
// has left. The next promotion may give a drill's number again, and a trial may become the real thing.
func ruleOut(known lsn.Timeline, s, named Server) lsn.Former {
	var entry lsn.Former
	i := slices.IndexFunc(known.Former, func(f lsn.Former) bool { return f.Host == s.Host })
	switch {
	case s.State == Standby:
	case isRecorded(known, s), s.State == Unreachable && s.Host == known.Host:
		entry = lsn.Former{Host: s.Host, Branch: known.Branch}
	case i >= 0 && (s.State == Unreachable || isFormer(known, s)):
		entry = known.Former[i]
	case s.State == Writable:
		entry = lsn.Former{Host: s.Host, Branch: s.Branch, Run: s.Run}
	}
	switch {
	case !entry.Shares(named.Branch):
	case entry.Number < named.Number:
		entry.Run = 0
	case s.State == Writable:
		entry.Run = s.Run
	case entry.Run == 0:
		return lsn.Former{}
	}
	return entry
}

// Ended records that a server ended its stream in order, with its log at end. That rules nobody out: the server may be
// restarting, while a standby is promoted for a drill.
func Ended(known lsn.Timeline, streamed Server, end lsn.Position) lsn.Timeline {
	if isRecorded(known, streamed) {
		known.Epoch, known.EndedAt = known.Epoch+1, end
	}
	return known
}

// Saw records how far the recorded server's log went while it took writes. It leaves the record alone for any other.
func Saw(known lsn.Timeline, s Server) lsn.Timeline {
	if isRecorded(known, s) {
		known.SeenAt = max(known.SeenAt, s.Position)
	}
	return known
}

// Merged is Saw for what another record knows, whichever of the two is the later.
func Merged(known, other lsn.Timeline) lsn.Timeline {
	return Saw(known, Server{Host: other.Host, State: Writable, Branch: other.Branch, Position: other.SeenAt})
}

// noteAnswers also ends the excuse of a host that takes the login again.
func noteAnswers(known lsn.Timeline, seen []Server) lsn.Timeline {
	for _, s := range seen {
		known = Saw(known, s)
		if i := slices.Index(known.Excused, s.Host); i >= 0 && s.State != Unreachable {
			known.Revision, known.Excused = known.Revision+1, slices.Concat(known.Excused[:i], known.Excused[i+1:])
		}
	}
	return known
}

// resumed is for a recorded server that takes writes.
func resumed(known lsn.Timeline) lsn.Timeline {
	if known.EndedAt != 0 {
		known.Epoch, known.EndedAt = known.Epoch+1, 0
	}
	return known
}

func moved(known lsn.Timeline, to Server, former []lsn.Former) lsn.Timeline {
	return lsn.Timeline{Epoch: known.Epoch + 1, Host: to.Host, Branch: to.Branch, SeenAt: to.Position, Former: former, Excused: known.Excused}
}

// noteRivals keeps a promotion known while the promoted server is down, and to nodes that cannot reach it.
func noteRivals(known lsn.Timeline, seen, candidates []Server) lsn.Timeline {
	if known.Number == 0 {
		return known
	}
	rivals := slices.DeleteFunc(slices.Clone(known.Rivals), func(host string) bool {
		return slices.ContainsFunc(seen, func(s Server) bool { return s.Host == host && s.Streams && mayStandBy(s, known.Branch) })
	})
	for _, s := range candidates {
		if isRecorded(known, s) {
			rivals = slices.DeleteFunc(rivals, func(host string) bool { return leadsTo(seen, host, s) })
		} else if !slices.Contains(rivals, s.Host) {
			rivals = append(rivals, s.Host)
		}
	}
	if !slices.Equal(rivals, known.Rivals) {
		known.Revision, known.Rivals = known.Revision+1, rivals
	}
	return known
}
