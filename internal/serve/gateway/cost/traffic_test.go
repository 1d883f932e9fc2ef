package cost

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// The shape of one node's traffic.
const (
	sockets        = 12_500
	stepsPerSecond = 25_000
	// skew is how many times busier the busiest sockets are than the quietest.
	skew = 700
	// Each of the shards wakes for a batch of commits once a tick.
	shards = 3
	tick   = time.Millisecond
	// sweepTicks is how often a shard looks for idle sockets.
	sweepTicks = 10
	// burstSockets is how many the 40,000-row transaction reaches.
	burstSockets = 4000
)

type commit struct {
	position lsn.Position
	at       time.Time
}

// traffic plays the engine: shards that each own some of the sockets, and write to them in turn.
type traffic struct {
	out    outlet
	shards [shards]shard
}

type shard struct {
	first, size int
	random      *rand.Rand
	// weights are the running sums of its sockets' shares of the steps.
	weights []float64
	sentAt  []time.Duration
	commit  commit
}

var began = time.Now()

func newTraffic(out outlet) *traffic {
	t := &traffic{out: out}
	for i := range t.shards {
		s := &t.shards[i]
		s.first, s.random = i*sockets/shards, rand.New(rand.NewPCG(rand.Uint64(), 0))
		s.size, s.commit.position = (i+1)*sockets/shards-s.first, firstPosition
		sum := 0.0
		for range s.size {
			sum += 1 / (1 + (skew-1)*s.random.Float64())
			s.weights = append(s.weights, sum)
			s.sentAt = append(s.sentAt, time.Since(began)-rand.N(protocol.ProgressEvery))
		}
	}
	return t
}

// warmUp lasts until every client has sent a ping, which is what grows a reader's stack.
func (t *traffic) warmUp() { t.play(protocol.PingEvery + time.Second) }

func (t *traffic) play(length time.Duration) {
	start := time.Now()
	var group sync.WaitGroup
	for i := range t.shards {
		group.Go(func() {
			s, steps := &t.shards[i], 0
			for ticks := 1; time.Since(start) < length; ticks++ {
				time.Sleep(tick - time.Since(start)%tick)
				s.commit.at = time.Now()
				for due := int(min(time.Since(start), length).Seconds() * stepsPerSecond / shards); steps < due; steps++ {
					s.step(t.out)
				}
				if ticks%sweepTicks == 0 {
					s.sweep(t.out)
				}
			}
		})
	}
	group.Wait()
}

func (s *shard) step(out outlet) {
	i, _ := slices.BinarySearch(s.weights, s.random.Float64()*s.weights[s.size-1])
	s.commit.position += 600
	s.sentAt[i] = s.commit.at.Sub(began)
	out.send(s.first+i, &s.commit)
}

func (s *shard) sweep(out outlet) {
	now := s.commit.at.Sub(began)
	for i, sentAt := range s.sentAt {
		if now-sentAt >= protocol.ProgressEvery {
			s.sentAt[i] = now
			out.idle(s.first+i, &s.commit)
		}
	}
}

// burst sends one commit to many sockets from all cores, and times that.
func (t *traffic) burst() time.Duration {
	c, reached := commit{at: time.Now()}, rand.Perm(sockets)[:burstSockets]
	for i := range t.shards {
		c.position = max(c.position, t.shards[i].commit.position+1)
	}
	for i := range t.shards {
		t.shards[i].commit.position = c.position
	}
	start := time.Now()
	var crew sync.WaitGroup
	for share := range slices.Chunk(reached, burstSockets/runtime.GOMAXPROCS(0)) {
		crew.Go(func() {
			for _, socket := range share {
				t.out.send(socket, &c)
			}
		})
	}
	crew.Wait()
	return time.Since(start)
}
