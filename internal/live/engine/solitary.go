package engine

import "github.com/fanlight/fanlight/internal/live/match"

// maxSharedWork bounds what one change may cost a shard on behalf of one scope, in hashes and offers.
// A shard routes a whole commit for all its scopes at once, and can neither charge that to one of them
// nor put it down. So a scope with costlier routes follows the log by itself, in its runner's turns.
var maxSharedWork = match.Cost{Narrow: 2048, Wide: 64}

// settle leaves a scope that has caught up to wait for the next commit. It fails if that has come.
func (sc *scope) settle() bool {
	due := sc.flush(sc.at, clock())
	if !sc.set.Costlier(maxSharedWork) {
		return sc.shard.attach(sc, due)
	}
	if sc.solitary.CompareAndSwap(false, true) {
		grown := sc.epoch.log.Beyond(sc.at.Position)
		go func() {
			select {
			case <-grown:
			case <-sc.epoch.ctx.Done():
			}
			sc.solitary.Store(false)
			sc.wake(priorityLive, nil)
		}()
	}
	return true
}
