// Package progress tells an operator how far a long job has come.
package progress

import (
	"fmt"
	"sync"
	"time"
)

// Meter follows one job at a time, and is safe for concurrent use. A nil one can be given work, and ignores it.
type Meter struct {
	mu          sync.Mutex
	job         string
	began       time.Time
	done, total int64
}

// Start takes the job's name, and a guess at its size in any unit.
func (m *Meter) Start(job string, total int64) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.job, m.began, m.done, m.total = job, time.Now(), 0, total
}

// Add counts work that was done.
func (m *Meter) Add(work int64) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += work
}

// Stop ends the job.
func (m *Meter) Stop() { m.Start("", 0) }

// String names the job, with its time left for as long as the guess holds. It is empty between jobs.
func (m *Meter) String() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.done == 0 || m.done >= m.total {
		return m.job
	}
	return fmt.Sprintf("%s: %d%% done, about %s left", m.job, 100*m.done/m.total, Left(time.Since(m.began), m.done, m.total))
}

// Left is how long the rest of a job takes at its pace so far, which must not be zero.
func Left(took time.Duration, done, total int64) time.Duration {
	return time.Duration(float64(took) * float64(total-done) / float64(done)).Round(time.Second)
}
