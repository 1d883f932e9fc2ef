package host

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// listStandby starts the nodes again, with a new standby in their URL.
func (s *site) listStandby() *pgtest.Server {
	standby := s.server.NewStandby(s.t)
	both := strings.Replace(s.engine, s.hostOf(s.server), s.hostOf(s.server)+","+s.hostOf(standby), 1)
	s.stopNodes()
	for _, node := range s.cluster.Nodes {
		node.Env["FANLIGHT_DB"] = both
	}
	s.startNodes()
	return standby
}

func (s *site) hostOf(server *pgtest.Server) string {
	address, err := url.Parse(server.URL())
	check(s.t, err)
	return address.Host
}

// promote moves the application to a standby.
func (s *site) promote(standby *pgtest.Server) {
	standby.Promote(s.t)
	moved := strings.NewReplacer(s.hostOf(s.server), s.hostOf(standby))
	s.server, s.owner, s.admin = standby, moved.Replace(s.owner), moved.Replace(s.admin)
}

// awaitAdvice waits until no node is ready, and both fanlight status and a log give the command for a host.
func (s *site) awaitAdvice(server *pgtest.Server) {
	command := "fanlight follow " + s.hostOf(server)
	eventually(s.t, "the advice "+command, func() bool {
		report := s.fanlight("status", "--admin", s.cluster.Nodes[0].Admin)
		return s.hasLogged(command) && strings.Contains(report, command) && strings.Count(report, "is not up to date") == len(s.cluster.Nodes)
	})
}

// awaitAnswer is agree for a view that may still be in the last history, whose positions say nothing about this one's.
func (v *view) awaitAnswer(want string) {
	eventually(v.site.t, "the result "+want, func() bool { got, _ := v.reach(time.Second); return got == want })
}

// awaitNewHistory is for a view that has the new primary's answer.
func (v *view) awaitNewHistory() {
	v.site.t.Helper()
	v.awaitMark(false)
	if _, resets := v.history(); !slices.Contains(resets, "history") {
		v.site.t.Errorf("the resets were %q", resets)
	}
}

func TestSubscribersFollowASwitchoverWithNoCommand(t *testing.T) {
	t.Parallel()
	s := newSite(t, "").start(3)
	standby := s.listStandby()
	notes := s.view(notesQuery)
	s.server.Stop(t)
	notes.awaitMark(true)
	s.promote(standby)
	s.sql("UPDATE notes SET body = 'moved'")
	notes.awaitAnswer(s.answer(notesQuery))
	notes.awaitNewHistory()
}

func TestAfterACrashTheOperatorNamesThePrimary(t *testing.T) {
	t.Parallel()
	s := newSite(t, "").start(3)
	former, standby := s.server, s.listStandby()
	notes := s.view(notesQuery)
	former.Crash(t)
	s.promote(standby)
	s.sql("UPDATE notes SET body = 'moved'")
	s.awaitAdvice(standby)
	notes.awaitMark(true)
	s.fanlight("follow", "--admin", s.cluster.Nodes[2].Admin, s.hostOf(standby))
	notes.awaitAnswer(s.answer(notesQuery))
	notes.awaitNewHistory()

	former.Restart(t)
	s.stopNodes()
	s.startNodes()
	s.sql("UPDATE notes SET body = 'stayed'")
	notes.agree()
}

func TestResultsGoStaleWhileTwoHostsTakeWrites(t *testing.T) {
	t.Parallel()
	s := newSite(t, "").start(3)
	drilled := s.listStandby()
	notes := s.view(notesQuery)
	drilled.Promote(t)
	pgtest.Exec(t, drilled.URL(), "UPDATE notes SET body = 'drill'")
	s.awaitAdvice(drilled)
	s.awaitAdvice(s.server)
	notes.awaitMark(true)
	s.sql("UPDATE notes SET body = 'real'")
	s.fanlight("follow", "--admin", s.cluster.Nodes[0].Admin, s.hostOf(s.server))
	notes.agree()
	notes.awaitMark(false)
	if sent, _ := notes.history(); slices.Contains(sent, "1 drill") {
		t.Errorf("the results were %q", sent)
	}
}
