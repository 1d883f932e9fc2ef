package plan

import "time"

// cpuTime is a reading of how long a thread and its process have run.
type cpuTime struct {
	thread              int
	ofThread, ofProcess time.Duration
}

// since bounds how long a goroutine has run between two of its readings. It may have changed threads.
func (t cpuTime) since(before cpuTime) time.Duration {
	if t.thread == before.thread {
		return t.ofThread - before.ofThread
	}
	return t.ofProcess - before.ofProcess
}
