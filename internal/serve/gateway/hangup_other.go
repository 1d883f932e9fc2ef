//go:build !linux

package gateway

// peerHungUp cannot see past unread input on this system.
func peerHungUp(int) bool { return false }
