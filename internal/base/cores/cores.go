// Package cores measures how much more computing this process could get.
package cores

import (
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// quotaFiles give a container's quota and its period, under cgroups 2 and 1.
var quotaFiles = [][]string{{"/sys/fs/cgroup/cpu.max"}, {"/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "/sys/fs/cgroup/cpu/cpu.cfs_period_us"}}

// Use has parts of the cores that the process may use, each from 0 to 1.
type Use struct {
	// Known is false where the system does not tell, as on any but Linux.
	Known bool
	// Own is what the process took. Spare is what it could have had besides, after other programs and a virtual machine's host.
	Own, Spare float64
}

// Allowed is how many cores the parts of a Use are of.
func Allowed() float64 {
	return min(float64(runtime.GOMAXPROCS(0)), float64(runtime.NumCPU()), readQuota())
}

// Meter is ready to use at zero.
type Meter struct {
	last totals
}

// totals are in seconds since some start. The last three are of the cores that the process may run on.
type totals struct {
	at                        time.Time
	own, busy, idle, withheld float64
}

// Read gives the Use since the last call. The kernel counts in hundredths of a second.
func (m *Meter) Read() Use {
	before := m.last
	var err error
	if m.last, err = readTotals(); err != nil || before.at.IsZero() {
		return Use{}
	}
	return between(before, m.last, Allowed())
}

func between(a, b totals, allowed float64) Use {
	whole, own, busy, idle, withheld := b.at.Sub(a.at).Seconds()*allowed, b.own-a.own, b.busy-a.busy, b.idle-a.idle, b.withheld-a.withheld
	if busy+idle <= 0 || min(own, busy, idle, withheld) < 0 {
		return Use{}
	}
	// A host that withholds part of what is asked for would withhold as much of the idle time.
	if withheld > 0 {
		idle *= busy / (busy + withheld)
	}
	return Use{Known: true, Own: min(own/whole, 1), Spare: max(min(idle, whole-own), 0) / whole}
}

func readTotals() (totals, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return totals{}, err
	}
	self, err := fs.Self()
	if err != nil {
		return totals{}, err
	}
	process, err := self.Stat()
	if err != nil {
		return totals{}, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return totals{}, err
	}
	machine, err := fs.Stat()
	if err != nil {
		return totals{}, err
	}
	t := totals{at: time.Now(), own: process.CPUTime()}
	for _, core := range status.CpusAllowedList {
		c := machine.CPU[int64(core)]
		t.busy, t.idle, t.withheld = t.busy+c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ, t.idle+c.Idle+c.Iowait, t.withheld+c.Steal
	}
	return t, nil
}

// readQuota is in cores. GOMAXPROCS follows it only in whole cores, and from two.
func readQuota() float64 {
	for _, names := range quotaFiles {
		var text strings.Builder
		for _, name := range names {
			content, _ := os.ReadFile(name) // A missing file means no quota.
			text.WriteString(string(content) + " ")
		}
		if quota := parseQuota(text.String()); quota > 0 {
			return quota
		}
	}
	return math.Inf(1)
}

// parseQuota gives zero for none.
func parseQuota(text string) float64 {
	fields := strings.Fields(text)
	if len(fields) != 2 {
		return 0
	}
	quota, _ := strconv.ParseFloat(fields[0], 64)
	period, _ := strconv.ParseFloat(fields[1], 64)
	if quota <= 0 || period <= 0 {
		return 0
	}
	return quota / period
}
