package wait

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"
)

const (
	// The kernel frees a killed process's memory, at about 5 GiB a second, before it closes its files.
	releaseLimit = 5 * time.Second
	releasePoll  = 20 * time.Millisecond
)

// Released repeats take for a few seconds while it fails with held, so that a process can be started
// again the moment that it was killed.
func Released(what string, held error, take func() error) error {
	err := take()
	if errors.Is(err, held) {
		slog.Warn("waiting for another process to let go", "of", what, "for", releaseLimit)
	}
	for deadline := time.Now().Add(releaseLimit); errors.Is(err, held) && time.Now().Before(deadline); err = take() {
		time.Sleep(releasePoll)
	}
	return err
}

// Listen opens a TCP port once it is Released.
func Listen(address string) (listener net.Listener, err error) {
	err = Released(address, syscall.EADDRINUSE, func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}
