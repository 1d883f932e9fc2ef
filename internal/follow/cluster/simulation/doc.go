// Package simulation runs the real member, replica, chain, changelog, store and engine code on a
// simulated clock, network, disk and primary, with simulated clients. It has only tests.
//
// One goroutine and one seeded generator drive a run, and wait for an engine's goroutines to block
// after each call to it. So a seed replays exactly:
//
//	go test ./internal/follow/cluster/simulation -run Seeds -first 1234 -seeds 1 -narrate -v
package simulation
