package bench

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/local"
)

// Fault is a failure that a run causes in one of the nodes that it started.
type Fault struct {
	text string
	// action is kill, pause or stop, and whom is reader, follower or a node's name.
	action, whom string
	// at counts from the start of the measurement. The node comes back after lasts, unless that is zero.
	at, lasts time.Duration
}

var faultSyntax = regexp.MustCompile(`^(kill|pause|stop):(reader|follower|node\d+)@([^+]+)(?:\+(.+))?$`)

// UnmarshalText reads ACTION:NODE@TIME or ACTION:NODE@TIME+LENGTH.
func (f *Fault) UnmarshalText(text []byte) (err error) {
	parts := faultSyntax.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("%q is no fault: want kill, pause or stop, then :reader, :follower or :node1, then a time, as in kill:reader@10s or pause:follower@10s+5s", text)
	}
	*f = Fault{text: parts[0], action: parts[1], whom: parts[2]}
	if f.at, err = time.ParseDuration(parts[3]); err == nil && parts[4] != "" {
		f.lasts, err = time.ParseDuration(parts[4])
	}
	if err == nil && (f.at < 0 || f.lasts < 0) {
		err = fmt.Errorf("%q has a negative time", text)
	}
	return err
}

// End is the time of the fault's last action.
func (f Fault) End() time.Duration { return f.at + f.lasts }

// FaultFigures describes a Fault as it happened.
type FaultFigures struct {
	Fault string  `json:"fault"`
	Node  string  `json:"node"`
	AtS   float64 `json:"at_s"`
	// ReadyS runs from the node's return until it is ready. It is nil if that did not happen within the measurement.
	ReadyS *float64 `json:"ready_s"`
}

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
		if s.failed[n] = true; f.action != "pause" {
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
