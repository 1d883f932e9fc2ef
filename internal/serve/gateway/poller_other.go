//go:build !linux || goroutines

package gateway

// poller watches nothing here, so each connection keeps a goroutine that waits in Read. The build tag "goroutines"
// does the same on Linux. With TLS it took 0.61 cores against 0.63, with a p99 of 1.3 ms against 1.4. It is off
// because a socket then takes 13.0 kB against 8.6, and a collection 135 ms of CPU against 53. Turn it on to test the
// code of other systems, or to compare. See journal/socket-writes.md.
type poller struct{ alarms alarms }

func newPoller() (*poller, error)  { return &poller{}, nil }
func (*poller) watch(*socket) bool { return false }
func (*poller) forget(*socket)     {}
func (*poller) close()             {}
