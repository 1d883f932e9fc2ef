package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/peers/judge"
)

const (
	signInTimeout = 3 * time.Minute
	settlePeriod  = 100 * time.Millisecond
)

// step measures one number of users. They sign in before the writes start, and stay.
func (t *trial) step(ctx context.Context, users int, seed uint64) (*Report, error) {
	// No step inherits the dead rows of the one before.
	if err := execute(ctx, t.database.ownerURL, "VACUUM (INDEX_CLEANUP ON) jobs, technicians, customers, region_members"); err != nil {
		return nil, err
	}
	members, questions := enrol(draw(t.users, users, seed), t.Watched, t.system.inexpressible)
	report := &Report{System: t.System, Users: users, TargetTPS: t.workload.TPS}
	for _, m := range members {
		report.Subscriptions += len(m.subscriptions)
	}
	t.Log.Info("signing in", "users", users, "seed", seed)
	signingIn, cancel := context.WithTimeoutCause(ctx, signInTimeout, errors.New("the users did not all get their first results"))
	defer cancel()
	clients := &audience{}
	defer clients.dismiss()
	if err := clients.gather(signingIn, t.system, members, len(questions)); err != nil {
		return nil, err
	}
	witnesses := clients
	if t.reference != nil {
		witnesses = &audience{}
		defer witnesses.dismiss()
		if err := witnesses.gather(signingIn, t.reference, members[:min(users, t.Watched)], len(questions)); err != nil {
			return nil, fmt.Errorf("the reference: %w", err)
		}
	}
	period, err := t.write(ctx, seed, clients, report)
	if err != nil {
		return nil, err
	}
	answers, err := t.database.answers(ctx, questions)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(t.Patience); clients.behind(answers)+witnesses.behind(answers) > 0 && time.Now().Before(deadline); {
		if err := wait.Sleep(ctx, settlePeriod); err != nil {
			return nil, err
		}
	}
	period.End, report.Behind = time.Now().UnixMicro(), clients.behind(answers)
	report.Troubles = clients.dismiss()
	if witnesses != clients {
		if behind, troubles := witnesses.behind(answers), witnesses.dismiss(); behind > 0 || len(troubles) > 0 {
			return nil, fmt.Errorf("the reference differs from PostgreSQL in %d results, and had the troubles %.3q", behind, troubles)
		}
	}
	for i, held := range clients.held {
		verdict := judge.Judge(witnesses.made[i], held, period)
		report.Results, report.Unknown = report.Results+len(held), report.Unknown+verdict.Unknown
		report.Delays = append(report.Delays, verdict.Delays...)
	}
	slices.Sort(report.Delays)
	return report, nil
}

// write runs the transactions through the warm-up and the measurement, and reports the rates.
func (t *trial) write(ctx context.Context, seed uint64, clients *audience, report *Report) (judge.Period, error) {
	writer, err := t.workload.StartWriter(ctx, workload.WriterConfig{DB: t.database.ownerURL, TPS: t.workload.TPS, Seed: seed, Log: t.Log})
	if err != nil {
		return judge.Period{}, err
	}
	defer writer.Stop()
	writer.StartTimers()
	type reading struct {
		usage
		at        time.Time
		committed int64
	}
	// Pools open sessions as they need them, so the pinning is repeated.
	hold := func(duration time.Duration) (r reading, err error) {
		var sessions []int
		for end := time.Now().Add(duration); err == nil && time.Now().Before(end); {
			if sessions, err = t.pinSessions(ctx); err == nil {
				err = wait.Sleep(ctx, min(time.Second, time.Until(end)))
			}
		}
		if err != nil {
			return r, err
		}
		r.at, r.committed = time.Now(), writer.Counts().Committed
		r.usage, err = t.readUsage(sessions, clients.pids())
		return r, err
	}
	start, err := hold(t.WarmUp)
	if err != nil {
		return judge.Period{}, err
	}
	end, err := hold(t.Duration)
	if err != nil {
		return judge.Period{}, err
	}
	seconds := end.at.Sub(start.at).Seconds()
	inDatabase, _ := growth(start.sessions, end.sessions)
	inClients, busiest := growth(start.crowds, end.crowds)
	report.TPS = float64(end.committed-start.committed) / seconds
	report.Cores, report.DatabaseCores = (end.system-start.system)/seconds, inDatabase/seconds
	report.ClientCores, report.BusiestCrowd = inClients/seconds, busiest/seconds
	return judge.Period{From: start.at.UnixMicro(), To: end.at.UnixMicro()}, nil
}
