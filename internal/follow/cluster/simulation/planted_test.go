package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// planted shows that the simulation can find bugs: it finds all of them. It is off because each takes a build. Turn it on
// after changing the cluster or the simulation, as CI does. See journal/cluster-simulation.md.
var planted = flag.Bool("planted", false, "check that the seeds find planted bugs, which takes a build for each")

// Each bug is a change to the real source, made with the compiler's overlay.
var bugs = []struct{ name, file, right, wrong string }{
	{"confirms what only the reader has", "../member/roster.go", "positions[(len(positions)-1)/2]", "positions[len(positions)-1]"},
	{"counts a disk of another history", "../member/roster.go", "p != nil && p.History == m.history", "p != nil"},
	{"a reader that is cut off shrinks the roster", "../member/roster.go", "return 2*votes > seats", "return true"},
	{"the second never steps up", "../member/standby.go", "if m.stepsUp() {", "if false {"},
	{"feeds each node of another zone itself", "../member/tree.go", "a.zone != m.zone", "false"},
	{"trusts a restored primary", "../member/reader.go", " && items[i].CommitMicros == m.head.CommitMicros", ""},
	{"streams across a gap", "../member/reader.go", "m.feed.opened, m.feed.linked = true, m.head.Position == confirmed\n\t} else {\n\t\tm.start(Feed{})",
		"m.feed.opened, m.feed.linked = true, m.head.Position == confirmed\n\t} else {\n\t\tm.feed.opened, m.feed.linked = true, true"},
	{"the first node up copies again", "../member/reader.go", "\treturn majorityFor", "\treturn settleFor"},
	{"dates a heartbeat by its arrival", "../member/reader.go", "At: b.begunAt", "At: m.now"},
	{"vouches for a question that came too late", "../member/proof.go", " && p.questions[0].receivedAt < proof.At", ""},
	{"makes a heartbeat for every request", "../member/reader.go", "if m.now-r.begunAt < beatGap {", "if false {"},
	{"takes a heartbeat under way for one that is wanted", "../member/hurry.go", "\tif m.reader != nil {\n",
		"\tif m.reader != nil {\n\t\tif n := len(m.reader.beats); n > 0 {\n\t\t\tm.reader.beats[n-1].begunAt = m.now\n\t\t}\n"},
	{"starts a result on a proof from before its request", "../../../live/engine/present.go", "!sc.provenAsOf().Before(asked)", "true"},
	{"believes a vouch meant for an earlier process", "../member/mesh.go", "status.For != m.incarnation", "status.For == 0"},
	{"joins batches by position alone", "../chain/batch.go", "if b.Prev == head {\n\t\treturn b, nil", "if b.Prev.Position == head.Position {\n\t\tb.Prev = head\n\t\treturn b, nil"},
	{"forgets a change of catalog", "../replica/replica.go", "len(batch.Catalog) > 0", "false"},
	{"trims past the checkpoint", "../replica/checkpoint.go", "min(r.base, max(end, min(r.purged, wanted)))", "max(0*end, r.log.Within(r.options.MaxLogBytes/8))"},
	{"does not sync the log", "../../changelog/log.go", "l.failure = l.file.Sync()", "l.failure = nil"},
	{"renames a checkpoint before syncing it", "../../changelog/file.go", "if err := file.Sync(); err != nil", "if err := error(nil); err != nil"},
	{"resumes across histories", "../../../live/engine/resume.go", "case from.History != ep.history:", "case false:"},
	{"answers from behind the client", "../../../live/engine/resume.go", "case !r.waitForLog(s.ctx, from.Position):",
		"case ep.log.Head().Position < from.Position:\n\t\treason = delivery.ReasonExpired\n\tcase false:"},
	{"takes a slow node for a restored primary", "../../../live/engine/resume.go", " || !ep.config.FreshAsOf(ep.history, sc.at.Position).After(arrived)", ""},
	{"resumes whatever the client holds", "../../../live/engine/decide.go", "if !resumed.Holds(&result) {", "if false && !resumed.Holds(&result) {"},
	{"resumes past the history", "../../../live/engine/resume.go", "inTime = !ep.outlived(from.Position)", "inTime = true"},
	{"expires a resume too soon", "../../../live/engine/resume.go", "ep.config.Retain.Microseconds()", "ep.config.Retain.Microseconds()/2"},
	{"rewinds under today's policy", "../../../live/engine/resume.go", "\tmark.Position = from.Position\n", "\tmark.Position, mark.Catalog = from.Position, r.scope.epoch.log.Head().Catalog\n"},
	{"skips the first commit of a replay", "../../../live/engine/resume.go", "\tsc.admit(s)\n", "\tsc.admit(s)\n\tsc.at.Position = min(sc.at.Position+8, ep.log.Head().Position)\n"},
	{"forgets what a merging client holds", "../../../live/engine/rebuild.go", "sub.sent = sub.view.snapshot()", "sub.sent = new(snapshot)"},
	{"replays with today's rows", "../../../live/engine/apply.go", "r.jobAt(match.MarkOf(c),", "r.jobAt(sc.epoch.log.Head(),"},
	{"answers inside a doubt", "../../../live/engine/plans.go", "doubt.Touches(reads) {", "false {"},
	{"moves on without a stale mark", "../../../live/engine/park.go", "s.unmarked = true", "s.unmarked = false"},
	{"misses the end of a doubt", "../../../live/engine/migration.go", ".Join(before.Doubt)", ""},
	{"answers before it has caught up", "../../../live/engine/engine.go", "ep == nil || !e.config.Ready()", "ep == nil"},
	{"a checkpoint leaves no history to resume in", "../replica/checkpoint.go", "max(tables.Oldest(), r.log.Within(limit/2))", "durable"},
}

var finding = regexp.MustCompile(`seed \d+: .*`)

func TestPlantedBugs(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := plant(t, bug.file, bug.right, bug.wrong)
			if !*planted {
				t.Skip("the line is still there; run with -planted to plant the bug")
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlay, ".", "-run", "TestSeeds", "-seeds", "10000").CombinedOutput()
			if !finding.Match(output) {
				t.Fatalf("not found:\n%s", output)
			}
			t.Logf("%s", finding.Find(output))
		})
	}
}

func plant(t *testing.T, file, right, wrong string) (overlay string) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	source, err := os.ReadFile(file)
	must(err)
	if strings.Count(string(source), right) != 1 {
		t.Fatalf("%s does not have %q exactly once", file, right)
	}
	dir := t.TempDir()
	changed, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	must(os.WriteFile(changed, []byte(strings.Replace(string(source), right, wrong, 1)), 0o600))
	config, err := json.Marshal(map[string]map[string]string{"Replace": {file: changed}})
	must(err)
	must(os.WriteFile(overlay, config, 0o600))
	return overlay
}
