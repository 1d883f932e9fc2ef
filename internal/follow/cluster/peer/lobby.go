package peer

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

const (
	// Connections that have yet to show the secret may take one in lobbyShare of the process's files.
	lobbyShare         = 64
	minLobby, maxLobby = 8, 512
)

// lobby holds the connections that have yet to show the secret. When it is full the oldest is closed. A
// peer needs only a moment there, so idle strangers can neither keep it out nor use up the node's files.
type lobby struct {
	mu      sync.Mutex
	room    int
	sockets []net.Conn
}

func lobbyRoom() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // Zero gives the least.
	return int(min(max(files.Cur/lobbyShare, minLobby), maxLobby))
}

func (l *lobby) enter(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sockets = append(l.sockets, socket); len(l.sockets) > l.room {
		l.sockets[0].Close()
		l.sockets = slices.Delete(l.sockets, 0, 1)
	}
}

func (l *lobby) leave(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sockets = slices.DeleteFunc(l.sockets, func(other net.Conn) bool { return other == socket })
}
