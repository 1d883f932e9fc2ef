package trial

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
)

func (t *trial) coreList() string {
	var list []string
	for _, core := range t.Cores {
		list = append(list, strconv.Itoa(core))
	}
	return strings.Join(list, ",")
}

// pinned makes a command run on the system's cores.
func (t *trial) pinned(command ...string) []string {
	return slices.Concat([]string{"taskset", "--cpu-list", t.coreList()}, command)
}

// pinSessions moves the system's sessions and log senders to its cores, and gives their processes.
// So what a system makes the database do is paid for from the same cores as what it does itself.
func (t *trial) pinSessions(ctx context.Context) ([]int, error) {
	conn, err := pgx.Connect(ctx, t.DB)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, "SELECT pid FROM pg_stat_activity WHERE usename = ANY ($1)", t.system.roles)
	pids, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil {
		return nil, err
	}
	if len(pids) == 0 {
		return nil, fmt.Errorf("the database has no session of %q, so the system's work there would go uncounted", t.system.roles)
	}
	for _, pid := range pids {
		output, err := exec.CommandContext(ctx, "taskset", "--cpu-list", "--pid", t.coreList(), strconv.Itoa(pid)).CombinedOutput()
		if _, gone := procfs.NewProc(pid); err != nil && gone == nil {
			return nil, fmt.Errorf("pinning a session of the database: %w: %s", err, output)
		}
	}
	return pids, nil
}

// usage is CPU seconds so far.
type usage struct {
	// system is all that ran on the system's cores, the kernel included.
	system float64
	// sessions and crowds are by process.
	sessions, crowds map[int]float64
}

func (t *trial) readUsage(sessions, crowds []int) (usage, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return usage{}, err
	}
	u := usage{sessions: cpuSeconds(proc, sessions), crowds: cpuSeconds(proc, crowds)}
	for _, core := range t.Cores {
		c := stat.CPU[int64(core)]
		u.system += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
	}
	return u, nil
}

// cpuSeconds leaves out the processes that have ended.
func cpuSeconds(proc procfs.FS, pids []int) map[int]float64 {
	seconds := map[int]float64{}
	for _, pid := range pids {
		if p, err := proc.Proc(pid); err == nil {
			if stat, err := p.Stat(); err == nil {
				seconds[pid] = stat.CPUTime()
			}
		}
	}
	return seconds
}

// growth is what some processes used between two readings: in all, and the most of any one.
func growth(before, after map[int]float64) (sum, most float64) {
	for pid, seconds := range after {
		sum, most = sum+seconds-before[pid], max(most, seconds-before[pid])
	}
	return sum, most
}
