package choice

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

func on(number uint64) lsn.Branch { return lsn.Branch{Major: "18", Number: number, System: 7} }

var upgraded = lsn.Branch{Major: "19", Number: 1, System: 8}

func writer(host string, branch lsn.Branch) Server {
	return Server{Host: host, State: Writable, Branch: branch, Run: uint64(host[0])}
}

func standby(host string, branch lsn.Branch) Server {
	return Server{Host: host, State: Standby, Branch: branch, Streams: true}
}

func idle(s Server) Server { s.Streams = false; return s }

func forked(s Server, at lsn.Position) Server { s.Fork = at; return s }

func restarted(s Server) Server { s.Run += 1000; return s }

func alias(s Server, host string) Server { s.Host = host; return s }

func stopped(s Server, at lsn.Position) Server { s.Fork, s.StoppedAt = at+120, at; return s }

func refuser(host string) Server { return Server{Host: host, Refuses: true} }

func down(host string) Server { return Server{Host: host} }

func TestChoose(t *testing.T) {
	a1, b1, b2, c2 := writer("a", on(1)), writer("b", on(1)), writer("b", on(2)), writer("c", on(2))
	newer := writer("b", upgraded)
	none := lsn.Timeline{}
	atA := lsn.Timeline{Epoch: 1, Host: "a", Branch: on(1)}
	atB := lsn.Timeline{Epoch: 2, Host: "b", Branch: on(2)}
	ended := Ended(atA, a1, 500)
	seenAt400 := atA
	seenAt400.SeenAt = 400
	rivalled := atA
	rivalled.Rivals = []string{"b"}
	endedRivalled := Ended(rivalled, a1, 500)
	named := func(known lsn.Timeline, primary Server, others ...Server) lsn.Timeline {
		if len(others) == 0 {
			others = []Server{down("a"), down("b")}
		}
		return Rule{}.Name(known, append(others, primary), primary, 0)
	}
	type seen = []Server
	for name, c := range map[string]struct {
		known lsn.Timeline
		seen  seen
		// want is the host to follow, or after a question mark those that the operator is offered. wantFenced is the same if empty.
		want, wantFenced string
	}{
		"a first start":                              {none, seen{standby("b", on(1)), a1}, "a", ""},
		"a first start beside an idle standby":       {none, seen{a1, idle(standby("b", on(1)))}, "a", ""},
		"a first start with a host down":             {none, seen{a1, down("b")}, "?a", "a"},
		"a first start beside a former primary":      {none, seen{a1, b2}, "?a b", ""},
		"a first start beside a later standby":       {none, seen{a1, standby("b", on(2))}, "?a", "a"},
		"a first start beside a foreign standby":     {none, seen{a1, standby("b", upgraded)}, "?a", "a"},
		"two names for one server":                   {none, seen{a1, alias(a1, "c"), standby("b", on(1))}, "a", ""},
		"the recorded name of two":                   {atA, seen{alias(a1, "c"), a1, down("b")}, "a", ""},
		"the standby is down":                        {atA, seen{a1, down("b")}, "a", ""},
		"the primary restarts":                       {atA, seen{restarted(a1), down("b")}, "a", ""},
		"an outage":                                  {atA, seen{down("a"), standby("b", on(1))}, "", ""},
		"a crash, or a drill and a lost link":        {atA, seen{down("a"), b2}, "?b", "b"},
		"a drill, or an unfenced primary":            {atA, seen{a1, b2}, "?a b", ""},
		"two standbys are promoted":                  {atA, seen{down("a"), b2, c2}, "?b c", ""},
		"a promoted server is down again":            {rivalled, seen{a1, down("b")}, "?a", ""},
		"a promoted server is in recovery":           {rivalled, seen{a1, standby("b", on(2))}, "?a", ""},
		"a promoted server is a standby again":       {rivalled, seen{a1, standby("b", on(1))}, "a", ""},
		"a promoted server has left the URL":         {rivalled, seen{a1, down("c")}, "a", ""},
		"the former primary stops late":              {rivalled, seen{down("a"), b2}, "?b", "b"},
		"the former primary is a standby":            {atA, seen{standby("a", on(2)), b2}, "b", ""},
		"it has been one, and gets no log now":       {atA, seen{idle(standby("a", on(2))), b2}, "b", ""},
		"the primary starts in recovery, in a drill": {rivalled, seen{idle(standby("a", on(1))), b2}, "?b", "b"},
		"the same, once the drill is ruled out":      {named(rivalled, a1, b2), seen{idle(standby("a", on(1))), b2}, "?b", ""},
		"the same, at a first start":                 {none, seen{idle(standby("a", on(1))), b2}, "?b", "b"},
		"a third host is down beside that standby":   {atA, seen{standby("a", on(2)), b2, down("c")}, "?b", "b"},
		"a switchover":                               {ended, seen{down("a"), forked(b2, 500), down("c")}, "b", ""},
		"a switchover that no stream saw":            {seenAt400, seen{down("a"), stopped(b2, 400)}, "b", ""},
		"a fork at an earlier shutdown":              {seenAt400, seen{down("a"), stopped(b2, 392)}, "?b", "b"},
		"a fork at no shutdown":                      {seenAt400, seen{down("a"), forked(b2, 600)}, "?b", "b"},
		"a host refuses the login":                   {atA, seen{a1, refuser("b")}, "?a", "a"},
		"the same, once the primary is named":        {named(atA, a1, refuser("b")), seen{a1, refuser("b")}, "a", ""},
		"another refuses it later":                   {named(atA, a1, refuser("b")), seen{a1, refuser("b"), refuser("c")}, "?a", "a"},
		"a fork before the end":                      {ended, seen{down("a"), forked(b2, 499)}, "?b", "b"},
		"a fork of another system":                   {ended, seen{down("a"), forked(writer("b", lsn.Branch{Major: "18", Number: 2, System: 9}), 600)}, "?b", ""},
		"a fork while another was promoted":          {endedRivalled, seen{down("a"), down("b"), forked(c2, 600)}, "?c", ""},
		"a drill during a restart":                   {ended, seen{restarted(a1), forked(b2, 600)}, "?a b", ""},
		"the old host is back after a switchover":    {atB, seen{a1, b2}, "?b a", ""},
		"only the old host is back":                  {atB, seen{a1, down("b")}, "?a", ""},
		"the recorded server is in recovery":         {atB, seen{a1, idle(standby("b", on(1)))}, "?a", ""},
		"the recorded host follows an earlier one":   {atB, seen{a1, standby("b", on(1))}, "a", ""},
		"the recorded host is restored":              {atB, seen{down("a"), b1}, "?b", ""},
		"another with the recorded number":           {atB, seen{down("b"), c2}, "?c", ""},
		"a trial during a restart":                   {atA, seen{down("a"), newer}, "?b", ""},
		"a missed upgrade":                           {atA, seen{a1, newer}, "?a b", ""},
		"a named server beside the former":           {named(atA, b2), seen{restarted(a1), restarted(b2)}, "b", ""},
		"the former while the named is down":         {named(atA, b2), seen{a1, down("b")}, "?a", ""},
		"a named server beside a new promotion":      {named(atA, b2), seen{writer("a", on(3)), b2}, "?b a", ""},
		"a named server beside its twin":             {named(atA, b2), seen{b2, c2}, "?b c", ""},
		"a lagging standby is promoted next":         {named(atA, writer("b", on(3))), seen{writer("b", on(3)), c2}, "?b c", ""},
		"a former that was seen only then":           {named(none, b2, a1), seen{restarted(a1), b2}, "b", ""},
		"a named restore beside the later":           {named(atB, a1), seen{a1, b2}, "?a b", ""},
		"a named primary in a drill":                 {named(rivalled, a1, b2), seen{a1, b2}, "a", ""},
		"the next promotion after a drill":           {named(rivalled, a1, b2), seen{a1, restarted(b2)}, "?a b", ""},
		"a drill while the named primary is down":    {named(rivalled, a1, b2), seen{down("a"), b2}, "?b", ""},
		"a named upgrade beside the old server":      {named(atA, newer), seen{restarted(a1), newer}, "b", ""},
		"the same, named twice":                      {named(named(atA, newer), newer), seen{restarted(a1), newer}, "b", ""},
		"the way back from an upgrade":               {named(named(atA, newer), a1), seen{a1, restarted(newer)}, "a", ""},
	} {
		for _, fenced := range []bool{false, true} {
			want := c.want
			if fenced && c.wantFenced != "" {
				want = c.wantFenced
			}
			rule := Rule{Hosts: hostsOf(c.seen), Fenced: fenced}
			chosen, next, err := rule.Choose(c.known, c.seen)
			got := chosen.Host
			if errors.Is(err, ErrUndecided) {
				_, commands, _ := strings.Cut(err.Error(), "run: fanlight follow ")
				got = "?" + strings.ReplaceAll(commands, ", or fanlight follow", "")
			}
			if got != want {
				t.Errorf("%s, fenced %t: got %q (%v), want %q", name, fenced, got, err, want)
			}
			if c.known.Replaces(next) || err == nil && !rule.Holds(next, chosen) {
				t.Errorf("%s, fenced %t: the record goes from %+v to %+v", name, fenced, c.known, next)
			}
			if _, again, _ := rule.Choose(next, c.seen); again.Replaces(next) {
				t.Errorf("%s, fenced %t: the same answers change the record again, to %+v", name, fenced, again)
			}
		}
	}
}

func TestARecordOfAnUnlistedHostIsNotUsed(t *testing.T) {
	atA := lsn.Timeline{Epoch: 3, Host: "a", Branch: on(1)}
	for hosts, want := range map[string]bool{"a b": true, "b c": false, "a": false, "b": false} {
		rule := Rule{Hosts: strings.Fields(hosts)}
		recalled := rule.Recall(atA)
		if kept := recalled.Host == "a"; kept != want || !kept && !recalled.Replaces(atA) {
			t.Errorf("with the hosts %s, the record becomes %+v", hosts, recalled)
		}
		if rule.Accepts(lsn.Timeline{}, atA) != want || rule.Accepts(rule.Recall(lsn.Timeline{Epoch: 99, Host: "foreign"}), atA) != want {
			t.Errorf("with the hosts %s, a peer's record is taken: %t", hosts, !want)
		}
	}
}

func TestFind(t *testing.T) {
	rule := Rule{Hosts: []string{"db1:5432", "db2:5432", "db2:5433", "[::1]:5432", "/run/postgresql:5432"}}
	for name, want := range map[string]string{
		"db1": "db1:5432", "DB1:5432": "db1:5432", "db2:5433": "db2:5433", "::1": "[::1]:5432", "[::1]": "[::1]:5432", "/run/postgresql": "/run/postgresql:5432",
		"db2": "", "db1:5433": "", "db": "", "": "",
	} {
		if got, err := rule.Find(name); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q and %v, want %q", name, got, err, want)
		}
	}
	if _, err := (Rule{Hosts: []string{"db1:5432"}}).Find("db1"); err == nil {
		t.Error("the only host can be named")
	}
}
