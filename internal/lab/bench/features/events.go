package features

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	// hogsPerCore is how many users run expensive queries at once, for each of the node's cores.
	hogsPerCore = 2
	// Others' delays are sampled for watchTime, with writePause between the commits.
	watchTime  = 3 * time.Second
	writePause = 5 * time.Millisecond
)

// event is something that happens to a cluster while a crowd watches.
type event struct {
	name string
	time func(ctx context.Context, name string, c crowd) error
}

func (r *run) timeEvents(ctx context.Context) error {
	events := []event{
		{"update on an idle node", r.timeUpdates},
		{"update beside expensive queries", r.timeBesideHogs},
		{"restart", r.timeRestart},
	}
	for _, m := range migrations {
		events = append(events, event{"migration: " + m.name, func(ctx context.Context, name string, c crowd) error {
			return r.timeMigration(ctx, name, m.sql, c)
		}})
	}
	watched := &list[slices.IndexFunc(list, func(f feature) bool { return f.role == "in" })]
	for _, e := range events {
		if !r.Only.MatchString(e.name) {
			continue
		}
		r.Log.Info("timing", "event", e.name)
		c, err := r.gather(ctx, watched)
		if err == nil {
			err = e.time(ctx, e.name, c)
		}
		if err == nil {
			err = r.compare(ctx, c[0])
		}
		if c.close(); err != nil {
			return fmt.Errorf("%s: %w", e.name, err)
		}
	}
	return nil
}

func (r *run) timeUpdates(ctx context.Context, name string, c crowd) error {
	var delays []time.Duration
	for start := time.Now(); len(delays)%2 == 1 || time.Since(start) < watchTime; {
		delay, err := r.deliver(ctx, c[0].feature.write(len(delays)), c)
		if err != nil {
			return err
		}
		delays = append(delays, delay)
		if err := wait.Sleep(ctx, writePause); err != nil {
			return err
		}
	}
	slices.Sort(delays)
	r.report.add(name+", median", delays[len(delays)/2])
	r.report.add(name+", longest", delays[len(delays)-1])
	return nil
}

// timeBesideHogs times updates, and new users' first results, while others keep starting expensive queries.
func (r *run) timeBesideHogs(ctx context.Context, name string, c crowd) error {
	hogging, stop := context.WithCancel(ctx)
	var hogs sync.WaitGroup
	defer hogs.Wait()
	defer stop()
	for i := range hogsPerCore * r.NodeCores {
		hogs.Go(func() {
			for hogging.Err() == nil {
				// A hog's error is the limit that ends its query.
				if hog, err := r.signIn(hogging, &feature{sql: expensive[i%len(expensive)]}, MaxUsers+i); err == nil {
					hog.client.Close()
				}
			}
		})
	}
	if err := r.timeUpdates(ctx, name, c); err != nil {
		return err
	}
	late, err := r.gather(ctx, c[0].feature)
	defer late.close()
	var longest time.Duration
	for _, v := range late {
		longest = max(longest, v.waited)
	}
	r.report.add("first result beside expensive queries, longest", longest)
	return err
}

// timeRestart stops all nodes, and times from their start until every user has a commit made meanwhile.
func (r *run) timeRestart(ctx context.Context, name string, c crowd) error {
	r.stopNodes()
	if err := r.commit(ctx, fmt.Sprintf(bulkWrite, "+")); err != nil {
		return err
	}
	start := time.Now()
	if err := r.startNodes(ctx); err != nil {
		return err
	}
	r.report.add(name+", until ready", time.Since(start))
	for _, v := range c {
		if _, _, err := v.await(ctx, r.ticks); err != nil {
			return err
		}
	}
	r.report.add(name+", until all users are back", time.Since(start))
	return nil
}

// timeMigration times a migration that also adds the star. A rewritten table may be copied after
// its commit, so the star can come later than the tick.
func (r *run) timeMigration(ctx context.Context, name, sql string, c crowd) error {
	delay, err := r.deliver(ctx, addStar+"; "+sql, c)
	if err != nil {
		return err
	}
	r.report.add(name+", other tables", delay)
	ticked := time.Now()
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		changed, result := c[0].result.Changed(), c[0].result.Result()
		if result.Err != nil || len(result.Rows) > 0 && result.Rows[0][0].Text == "0" {
			break
		}
		select {
		case <-changed:
		case <-waiting.Done():
			return fmt.Errorf("the result never followed: %w", context.Cause(waiting))
		}
	}
	r.report.add(name+", that table", delay+time.Since(ticked))
	if err := r.compare(ctx, c[0]); err != nil {
		return err
	}
	_, err = r.deliver(ctx, removeStar, c)
	return err
}
