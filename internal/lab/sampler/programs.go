package main

import (
	"fmt"
	"strings"

	"github.com/prometheus/procfs"
)

// usage is what a program's threads have had since the sampler started.
type usage struct {
	RunningS float64 `json:"running_s"`
	// QueuedS is how long they were ready to run and had no core.
	QueuedS float64 `json:"queued_s"`
	// Turns counts the times that one was given a core.
	Turns uint64 `json:"turns"`
}

// programs adds up threads by their program. One that ends takes only its last second with it.
type programs struct {
	fs      procfs.FS
	threads map[int]procfs.ProcSchedstat
	totals  map[string]usage
}

func newPrograms(fs procfs.FS) *programs { return &programs{fs: fs, totals: map[string]usage{}} }

// read gives the totals of the programs that have run since the last call.
func (p *programs) read() (map[string]usage, error) {
	processes, err := p.fs.AllProcs()
	if err != nil {
		return nil, err
	}
	active, now := map[string]usage{}, map[int]procfs.ProcSchedstat{}
	for _, process := range processes {
		// A process may end at any moment, so errors only leave it out.
		command, _ := process.CmdLine()
		threads, _ := p.fs.AllThreads(process.PID)
		name := programName(process.PID, command)
		for _, thread := range threads {
			stat, err := thread.Schedstat()
			if err != nil {
				continue
			}
			now[thread.PID] = stat
			if before := p.threads[thread.PID]; p.threads != nil && stat.RunningNanoseconds > before.RunningNanoseconds {
				total := p.totals[name]
				total.RunningS += float64(stat.RunningNanoseconds-before.RunningNanoseconds) / 1e9
				total.QueuedS += float64(stat.WaitingNanoseconds-before.WaitingNanoseconds) / 1e9
				total.Turns += stat.RunTimeslices - before.RunTimeslices
				p.totals[name], active[name] = total, total
			}
		}
	}
	p.threads = now
	return active, nil
}

// programName keeps each of PostgreSQL's WAL senders apart, since one core bounds each. It leaves out arguments, which may be secret.
func programName(pid int, command []string) string {
	words := strings.Fields(strings.Join(command, " "))
	switch {
	case len(words) == 0:
		return "kernel"
	case words[0] != "postgres:":
		return words[0][strings.LastIndexByte(words[0], '/')+1:]
	case len(words) > 1 && words[1] == "walsender":
		return fmt.Sprint("walsender ", pid)
	}
	return "postgres"
}
