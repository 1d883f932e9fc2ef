package engine

// maxSharedWork bounds what one change may cost a shard on behalf of one scope, in hashes and offers.
// A shard routes a whole commit for all its scopes at once, and can neither charge that to one of them
// nor put it down. So a scope with costlier routes follows the log by itself, in its runner's turns.
const maxSharedWork = 64

// maxMovedRoutes bounds the routes and timers of a scope on a shard. Each of its requests moves them
// all off the shard and back, at about a microsecond each, and the shard stands still meanwhile.
const maxMovedRoutes = 8192

// settle leaves a scope that has caught up to wait for the next commit. It fails if that has come.
func (sc *scope) settle() bool {
	due := sc.flush(sc.at, clock())
	if sc.router.Len() <= maxMovedRoutes && !sc.router.Costlier(maxSharedWork) {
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
