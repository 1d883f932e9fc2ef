package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
)

// saboteur causes a run's faults.
type saboteur struct {
	*run
	start time.Time

	mutex sync.Mutex
	// failed holds the nodes that are down or on their way back.
	failed  map[*local.Node]bool
	figures []FaultFigures
}

// sabotage starts the faults. The function that it returns ends them, and leaves failed nodes as they are.
func (r *run) sabotage(ctx context.Context, start time.Time) (stop func() ([]FaultFigures, error)) {
	s := &saboteur{run: r, start: start, failed: map[*local.Node]bool{}}
	measuring, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	errs := make([]error, len(r.Faults))
	for i, fault := range r.Faults {
		group.Go(func() {
			if err := s.cause(ctx, measuring, fault); err != nil && measuring.Err() == nil {
				errs[i] = fmt.Errorf("the fault %s: %w", fault.text, err)
			}
		})
	}
	return func() ([]FaultFigures, error) {
		cancel()
		group.Wait()
		return s.figures, errors.Join(errs...)
	}
}

func (s *saboteur) cause(ctx, measuring context.Context, f Fault) error {
	if err := wait.Sleep(measuring, time.Until(s.start.Add(f.at))); err != nil {
		return err
	}
	if f.whom == "" {
		return s.upsetDatabase(ctx, measuring, f)
	}
	node, number, err := s.choose(f)
	if err != nil {
		return err
	}
	s.Log.Info("causing a fault", "fault", f.text, "node", node.Name)
	revive := func() error { return s.restart(ctx, node) }
	switch f.action {
	case "kill":
		node.Kill()
	case "stop":
		node.Stop()
	default:
		err, revive = node.Pause(), node.Resume
	}
	if err != nil || f.lasts == 0 {
		return err
	}
	if err := wait.Sleep(measuring, time.Until(s.start.Add(f.End()))); err != nil {
		return err
	}
	revived := time.Now()
	if err := revive(); err != nil {
		return err
	}
	if err := node.WaitReady(measuring); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.figures[number].ReadyS, s.failed[node] = new(round(time.Since(revived).Seconds())), false
	return nil
}

// upsetDatabase finishes the database's part even after the measurement, since the audit needs it.
func (s *saboteur) upsetDatabase(ctx, measuring context.Context, f Fault) (err error) {
	s.Log.Info("causing a fault", "fault", f.text)
	began := time.Now()
	if f.StopsPostgres() {
		err = s.postgres.interrupt(ctx, f)
	} else {
		err = execute(ctx, s.db, f.sql)
	}
	if err != nil {
		return err
	}
	ended := time.Now()
	figures := FaultFigures{Fault: f.text, Node: theDatabase, AtS: round(began.Sub(s.start).Seconds()), TookS: round(ended.Sub(began).Seconds())}
	if s.awaitNodes(measuring) == nil {
		figures.ReadyS = new(round(time.Since(ended).Seconds()))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.figures = append(s.figures, figures)
	return nil
}

func execute(ctx context.Context, db, sql string) error {
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Exec(ctx, sql).Close()
}

// awaitNodes returns when each healthy node serves the database's present.
func (s *saboteur) awaitNodes(ctx context.Context) error {
	position, err := audit.CurrentPosition(ctx, s.db)
	for _, node := range s.cluster.Nodes {
		s.mutex.Lock()
		failed := s.failed[node]
		s.mutex.Unlock()
		if err == nil && !failed {
			one := s.target
			one.URLs = []string{node.URL}
			err = one.reach(ctx, position, s.Duration)
		}
	}
	return err
}

// choose finds a healthy node that a fault names, and gives the place of the fault's figures.
func (s *saboteur) choose(f Fault) (node *local.Node, number int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, n := range slices.Backward(s.cluster.Nodes) {
		role := "follower"
		if s.monitor.latest(i)[metricReader] == 1 {
			role = "reader"
		}
		if s.failed[n] || f.whom != role && f.whom != n.Name {
			continue
		}
		s.failed[n] = true
		if f.action != "pause" {
			s.spared.Store(n.PID, true)
		}
		s.figures = append(s.figures, FaultFigures{Fault: f.text, Node: n.URL, AtS: round(time.Since(s.start).Seconds())})
		return n, len(s.figures) - 1, nil
	}
	return nil, 0, fmt.Errorf("there is no healthy %s", f.whom)
}

func (s *saboteur) restart(ctx context.Context, node *local.Node) error {
	if err := node.Start(); err != nil {
		return err
	}
	s.watch(ctx, &node.Process)
	return nil
}

// watch ends the run when a process does, unless a fault has ended it.
func (r *run) watch(ctx context.Context, processes ...*local.Process) {
	for _, p := range processes {
		pid := p.PID
		local.OnExit(ctx, []*local.Process{p}, func(p *local.Process) {
			if _, spared := r.spared.Load(pid); !spared {
				r.died(p)
			}
		})
	}
}
