package checker

import (
	"slices"
	"testing"
)

// The client has seen every commit, and a restore follows.
func TestARestoreExcusesOnlyWhatTheCrashedDiskHeld(t *testing.T) {
	for name, test := range map[string]struct {
		confirmed, durable int
		want               Promise
	}{
		"all are confirmed and durable":   {flawlessCommits, flawlessCommits, ""},
		"an unanswered commit is durable": {flawlessCommits - 1, flawlessCommits, ""},
		"an unanswered commit is lost":    {flawlessCommits - 1, flawlessCommits - 1, Durable},
		"a confirmed commit is lost":      {flawlessCommits, flawlessCommits - 1, Durable},
	} {
		t.Run(name, func(t *testing.T) {
			run := &Run{record: *flawless()}
			all := run.record.ledgers[0][0]
			w := &writer{run: run, eras: []ledger{slices.Clone(all[:test.confirmed])}, attempts: map[int64]state{}}
			for _, c := range all[test.confirmed:] {
				w.attempts[c.nonce] = c.state
			}
			w.endEra(journalEntry{test.durable - 1, all[test.durable-1].nonce})
			run.record.ledgers[0] = w.eras
			report := run.record.judge()
			found := slices.ContainsFunc(report.Faults, func(f Fault) bool { return f.Promise == test.want })
			if test.want == "" && len(report.Faults) > 0 || test.want != "" && !found {
				t.Errorf("want the verdict %q, got %v", test.want, report)
			}
		})
	}
}
