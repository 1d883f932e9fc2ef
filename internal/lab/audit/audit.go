// Package audit checks what clients were delivered against the database itself.
//
// An Auditor takes a copy of the tables and follows the primary's log through a slot of its own.
// After the run it replays that log, and asks the plain executor what each recorded result should
// have been. It also asks the primary, which enforces the policies in its own way. Nothing here
// knows of windows or of matching, so a fault in them cannot hide itself.
package audit

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Auditor judges the records of one run. The database must stay on one history meanwhile.
type Auditor struct {
	logger         *slog.Logger
	stretchCommits int
	*follower
}

// Report is an audit's outcome.
type Report struct {
	// Audited counts the recorded results that were compared with the executor's answer.
	Audited int
	// Confirmed counts those that were also compared with the primary's own answer.
	Confirmed int
	// Finals counts the subscriptions that were open at the end.
	Finals int
	// Unanswered counts those that the primary was asked about and failed on, for a reason of its own.
	Unanswered int
	// Faults describes the first fault of each subscription, and each broken chain of positions.
	Faults []string
}

// Start copies the tables and begins to follow the log, as the database's owner. Subscriptions
// must start at or after Position. The caller must call Close.
func Start(ctx context.Context, db string, logger *slog.Logger) (*Auditor, error) {
	f, err := follow(ctx, db)
	if err != nil {
		return nil, fmt.Errorf("the audit's copy of the tables: %w", err)
	}
	return &Auditor{logger: logger, stretchCommits: stretchCommits, follower: f}, nil
}

// Check judges the records. It can be called once, and should be called soon after the last
// write, while the nodes still run: their heartbeats show that the log has been read to its end.
func (a *Auditor) Check(ctx context.Context, records []*Record) (Report, error) {
	var report Report
	var judges []*judge
	var furthest lsn.Position
	shared := &plans{}
	for _, r := range records {
		if r.Broken != "" {
			report.Faults = append(report.Faults, fmt.Sprintf("the connection of %s: %s", r.Claims, r.Broken))
		}
		furthest = max(furthest, r.Position)
		for _, t := range r.Tracks {
			if len(t.Steps) > 0 {
				judges = append(judges, &judge{record: r, track: t, plans: shared, standIn: a.standIn})
			}
		}
	}
	questions := finalQuestions(judges)
	report.Finals = len(questions)
	if a.standIn {
		questions = slices.Concat(pastQuestions(judges, a.lastWrite().CommitMicros), questions)
	}
	a.logger.Info("asking the primary for its own answers", "queries", len(questions))
	if err := askPrimary(ctx, a.db, questions); err != nil {
		return report, fmt.Errorf("asking the primary: %w", err)
	}
	log, err := a.finish(ctx, furthest)
	if err != nil {
		return report, fmt.Errorf("the audit's copy of the log: %w", err)
	}
	asked := len(questions)
	questions = slices.DeleteFunc(questions, func(q question) bool { return q.unanswered })
	report.Confirmed, report.Unanswered = a.admit(questions), asked-len(questions)
	a.logger.Info("replaying the log", "commits", len(log))
	if err := a.replay(ctx, log, judges); err != nil {
		return report, err
	}
	for _, j := range judges {
		report.Audited += j.next - int(j.unjudged.Load())
		if j.fault != "" {
			report.Faults = append(report.Faults, j.fault)
		}
	}
	return report, ctx.Err()
}

// admit hands the judges the primary's answers that bear on their steps, and counts them. An answer
// about the present does not if anything was written after the step.
func (a *Auditor) admit(questions []question) (admitted int) {
	lastWrite := a.lastWrite().Position
	for _, q := range questions {
		if !q.past && q.judge.track.Steps[q.step].Position < lastWrite {
			continue
		}
		admitted++
		if q.differs {
			if q.judge.opinions == nil {
				q.judge.opinions = map[int]answer{}
			}
			q.judge.opinions[q.step] = q.answer
		}
	}
	if admitted < len(questions) {
		a.logger.Warn("the database was written after some final results, so only the executor judges those", "results", len(questions)-admitted)
	}
	return admitted
}
