//go:build !linux

package pacing

import (
	"net"
	"syscall"
	"time"
)

func roundTrip(*net.TCPConn) (least time.Duration, known bool) { return 0, false }

func narrow(syscall.RawConn, int, int) error { return nil }

func clamp(net.Conn, int) {}
