package node

import "testing"

func TestNodeWithoutItsMemberIsNotCaughtUp(t *testing.T) {
	if n := (&node{started: make(chan struct{})}); n.caughtUp() {
		t.Error("a node that is still starting counts as caught up")
	}
}
