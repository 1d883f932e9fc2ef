//go:build !goroutines

package gateway

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fanlight/fanlight/internal/base/nonblock"
)

// poller watches the sockets that have no goroutine. It is an epoll set that Go's own poller waits
// on, so it holds no thread.
type poller struct {
	file   *os.File
	alarms alarms

	mu sync.Mutex
	// fd is closedFD once file is closed.
	fd      int
	watched map[int32]*socket
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make an epoll set: %w", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("make an epoll set: %w", err)
	}
	p := &poller{file: os.NewFile(uintptr(fd), "epoll"), fd: fd, watched: map[int32]*socket{}}
	raw, err := p.file.SyscallConn()
	if err != nil {
		p.close()
		return nil, err
	}
	go func() { _ = raw.Read(p.wakeReady) }() // It returns when the file is closed.
	return p, nil
}

// wakeReady never says that it is done, so it is called again whenever a socket becomes ready.
func (p *poller) wakeReady(fd uintptr) bool {
	var events [64]unix.EpollEvent
	for {
		n, _ := nonblock.Ready(int(fd), events[:]) // It fails only for a bad argument.
		for _, event := range events[:n] {
			p.mu.Lock()
			s := p.watched[event.Fd]
			p.mu.Unlock()
			if s != nil {
				s.wake()
			}
		}
		if n < len(events) {
			return false
		}
	}
}

// watch wakes the socket once, as soon as it has input or has broken. It reports false if the kernel
// has no room for that. It needs the socket's mu.
func (p *poller) watch(s *socket) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	event, operation := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(s.fd)}, unix.EPOLL_CTL_ADD
	if p.watched[event.Fd] == s {
		operation = unix.EPOLL_CTL_MOD
	}
	if unix.EpollCtl(p.fd, operation, s.fd, &event) != nil {
		return false
	}
	p.watched[event.Fd] = s
	return true
}

// forget comes just before the socket is closed, which takes it out of the kernel's set.
func (p *poller) forget(s *socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watched, int32(s.fd))
}

func (p *poller) close() {
	p.mu.Lock()
	p.fd = closedFD
	p.mu.Unlock()
	p.file.Close()
}
