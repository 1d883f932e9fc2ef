//go:build !linux || goroutines

package gateway

// poller watches nothing here, so each connection keeps a goroutine that waits in Read. The build tag
// "goroutines" does the same on Linux, for tests and for comparison.
type poller struct{}

func newPoller() (*poller, error)  { return &poller{}, nil }
func (*poller) watch(*socket) bool { return false }
func (*poller) forget(*socket)     {}
func (*poller) close()             {}
