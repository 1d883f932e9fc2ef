//go:build !linux

package nonblock

import "net"

// WrapQuiet is Wrap on this system.
func WrapQuiet(conn net.Conn) (*Conn, error) { return Wrap(conn) }
