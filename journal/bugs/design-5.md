# Any request from a user with many routes stopped the shard

**How it showed.** One user had 4 million routes. At each of its requests, the shard's other users waited 5 s.

**Cause.** A request takes a user off its shard and back, which moves every route under the shard's lock. Only routes that are costly for one *change* kept a user off.

**Fix.** A user with over 8,192 routes and clocks stays with a runner. Routes count towards no limit of the user's, since their number follows from a policy's keys. Instead a user starts
nothing more once the node really holds a quarter of its bound for it, and twice `--max-user-mib`.

**Cost.** Such a user takes a goroutine's wake-up for each batch of the log.

**Tests.** `TestAUserWithManyRoutesStaysOffTheShards`, `TestRoutesCannotTakeTheNodeForOneUser`.
