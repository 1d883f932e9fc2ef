package plan

import (
	"cmp"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// Work is counted in bytes read, only to decide when to look at the clock. A call may cost far
	// more than its bytes, as a logarithm does, so the clock is read every few dozen calls.
	workPerCheck = 4096
	workPerCall  = 64

	timePerPause = time.Millisecond
	// A gap between two looks at the clock that is longer than doubtfulGap may be time without a core.
	doubtfulGap = 2 * time.Millisecond
	// stallsPerLimit is how many stalls of the process it takes to use up the time. A longer gap
	// between two looks at the clock counts for no more than that share.
	stallsPerLimit = 20
	// Work that is mostly excused, or has no core, gives up for now after so many times its limit.
	excusedPerLimit = 12
	// minExcusedBytes is more than a harmless condition can hold.
	minExcusedBytes = 2 * maxBindBytes
)

// Meter bounds what the expressions of one piece of work cost together. Each function bounds a
// single call, but a short query can make any number of them. The zero Meter allows everything.
//
// Time is measured, not modelled, because a byte costs a thousand times more in one function than
// in another. Work that is too short for a second look at the clock can never run out of it.
// Only time on a core counts, so a node that is short of CPU is late, and gives no other verdict.
type Meter struct {
	// MaxTime bounds the time at work. MaxBytes bounds the values that are held at once.
	MaxTime  time.Duration
	MaxBytes int
	// Pause, if set, is called after about each millisecond. Its time does not count.
	Pause func()

	work, heldBytes int
	checked         time.Time
	spent, unpaused time.Duration
	// total also has the time that is excused, and waited also that without a core.
	total, waited time.Duration
	excused       bool
	// heldBefore is what was held when the work became excused.
	heldBefore int
	// cpu is the last reading of the CPU's clocks, and unread the time since. Tests set readCPU.
	cpu     cpuTime
	unread  time.Duration
	readCPU func() cpuTime
	err     error
}

// Err is set for good once a limit is passed. The owner must ask when its work ends, since an
// expression may defer an error or ignore it.
func (m *Meter) Err() error { return m.err }

// Fail ends the work as a limit does. Pause may call it.
func (m *Meter) Fail(err error) { m.err = cmp.Or(m.err, err) }

// Rest calls Pause, for an owner that does work between expressions.
func (m *Meter) Rest() error {
	m.unpaused = timePerPause
	return m.check()
}

// Wait runs something that may block. Its time does not count.
func (m *Meter) Wait(block func()) {
	m.lap()
	block()
	m.checked = time.Now()
}

// During counts the time of some work, for an owner whose time between such pieces does not count.
func (m *Meter) During(work func()) {
	m.checked = time.Now()
	work()
	m.lap()
}

func (m *Meter) spend(work int) error {
	if m.work += work; m.work < workPerCheck {
		return nil
	}
	return m.check()
}

// hold counts bytes until the caller gives release the mark that it took before.
func (m *Meter) hold(bytes int) error {
	m.heldBytes += bytes
	if m.holdsTooMuch() {
		return m.check()
	}
	return m.spend(bytes)
}

// holdsTooMuch judges excused work by itself. Otherwise a query could hold nearly all that it may,
// and see whether a hidden row takes it past the limit.
func (m *Meter) holdsTooMuch() bool {
	return m.heldBytes > m.MaxBytes && m.MaxBytes > 0 && (!m.excused || m.heldBytes-m.heldBefore > max(m.MaxBytes, minExcusedBytes))
}

// HalfFull reports whether the values that are held take over half of MaxBytes.
func (m *Meter) HalfFull() bool { return m.MaxBytes > 0 && m.heldBytes > m.MaxBytes/2 }

func (m *Meter) mark() int { return m.heldBytes }

func (m *Meter) release(mark int) { m.heldBytes = mark }

// Excuse says whether the work from now on is left out of MaxTime and MaxBytes.
func (m *Meter) Excuse(excused bool) {
	if m.long() {
		m.lap()
	}
	m.excused, m.heldBefore = excused, m.heldBytes
}

// Spent is the time that has counted towards MaxTime.
func (m *Meter) Spent() time.Duration { return m.spent }

// Overdue reports whether the time would have run out if none had been excused.
func (m *Meter) Overdue() bool { return m.MaxTime > 0 && m.total > m.MaxTime }

// long is false for the first millisecond. That never counts, so short work needs no clock to be excused.
func (m *Meter) long() bool { return m.total >= timePerPause }

func (m *Meter) lap() {
	now := time.Now()
	if !m.checked.IsZero() {
		elapsed := now.Sub(m.checked)
		m.unpaused += elapsed
		if m.MaxTime > 0 {
			m.waited += min(elapsed, m.MaxTime/stallsPerLimit)
			elapsed = min(m.onCore(elapsed), m.MaxTime/stallsPerLimit)
		}
		if m.long() && !m.excused {
			m.spent += elapsed
		}
		m.total += elapsed
	}
	m.checked = now
}

// onCore gives the part of a gap that was spent at work. The CPU's clocks take a system call, so they
// are read only once a millisecond.
func (m *Meter) onCore(gap time.Duration) time.Duration {
	if m.unread += gap; m.unread < timePerPause {
		return gap
	}
	before := m.cpu
	if m.noteCPU(); gap > doubtfulGap {
		return min(gap, m.cpu.since(before))
	}
	return gap
}

func (m *Meter) noteCPU() {
	if m.readCPU == nil {
		m.readCPU = readCPU
	}
	m.cpu, m.unread = m.readCPU(), 0
}

func (m *Meter) check() error {
	switch m.lap(); {
	case m.err != nil:
	case m.MaxTime > 0 && m.spent > m.MaxTime:
		m.err = sqlerr.New(sqlerr.ProgramLimitExceeded, "the query computes for longer than the limit of %s: simplify it", m.MaxTime)
	case m.MaxTime > 0 && m.waited/excusedPerLimit > m.MaxTime:
		m.err = sqlerr.New(sqlerr.InsufficientResources, "this node has no more time to spare for the query")
	case m.holdsTooMuch():
		m.err = sqlerr.New(sqlerr.ProgramLimitExceeded, "the query computes values that exceed the limit of %d MiB together", m.MaxBytes>>20)
	case m.Pause != nil && m.unpaused >= timePerPause:
		if m.Pause(); m.MaxTime > 0 {
			m.noteCPU()
		}
		m.checked, m.unpaused = time.Now(), 0
	}
	m.work = 0
	if m.err != nil {
		m.work = workPerCheck // All further work fails at once.
	}
	return m.err
}
