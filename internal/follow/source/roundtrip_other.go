//go:build !linux

package source

import (
	"net"
	"time"
)

func roundTrip(*net.TCPConn) (least time.Duration, known bool) { return 0, false }
