package window

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/workloads"
)

// A share is one node's 12,500 users and 30,000 windows of Tallyhouse, on a fifth of its tables. So
// a commit changes five times as many of them as at the peak.
const shareUsers, shareRegions, shareSample = 50_000, 500, 4

var shareFrom = flag.Int("share-from-rows", 256, "the least rows whose totals BenchmarkShare's users share, or 0 for none")

type share struct {
	*harness
	random *rand.Rand
	plans  map[string]*plan.Query
	specs  [][]Spec // of each user
	sets   []*Set
}

// BenchmarkShare gives the memory of a share, and then what each kind of work costs on it. Use
// -benchtime 1x: every part does a fixed amount of work.
func BenchmarkShare(b *testing.B) {
	useUsualThresholds(b)
	s := newShare(b)
	if *shareFrom > 0 {
		s.share(*shareFrom)
	}
	s.openAll() // The store builds the indexes that it finds missing.
	s.closeSets()
	b.Run("open", func(b *testing.B) { measure(b, "window", s.openAll) })
	b.Run("commits", func(b *testing.B) {
		var commits []entry.Commit
		for range 40_000 {
			commits = append(commits, s.db.Exec(s.write())...)
		}
		measure(b, "delivery", func() int { return s.applyAll(commits) })
	})
	b.Run("bulk", func(b *testing.B) {
		var commits []entry.Commit
		for range 5 {
			commits = append(commits, s.db.Exec(`UPDATE jobs SET due_at = due_at + interval '1 hour' WHERE status = 'open'`)...)
		}
		measure(b, "delivery", func() int { return s.applyAll(commits) })
	})
	b.Run("memory", func(b *testing.B) {
		windows, open := float64(s.config.Counts.Windows.Load()), heapNow()
		s.closeSets()
		before := heapNow()
		for i, unit := range []string{"B", "objects", "scanned-B", "mark-ns"} {
			b.ReportMetric((open[i]-before[i])/windows, unit+"/window")
		}
	})
}

// heapNow gives the live bytes, objects and bytes with pointers, and the CPU time of one collection.
func heapNow() (figures [4]float64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/objects:objects"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	runtime.GC()
	metrics.Read(samples)
	spent := samples[3].Value.Float64()
	runtime.GC()
	metrics.Read(samples)
	for i := range 3 {
		figures[i] = float64(samples[i].Value.Uint64())
	}
	figures[3] = (samples[3].Value.Float64() - spent) * 1e9
	return figures
}

func measure(b *testing.B, unit string, work func() (count int)) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	b.ResetTimer()
	start := time.Now()
	count := float64(work())
	b.ReportMetric(float64(time.Since(start))/count, "ns/"+unit)
	b.StopTimer()
	runtime.ReadMemStats(&after)
	b.ReportMetric(count, unit+"-count")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/count, "B/"+unit)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/count, "allocs/"+unit)
}

func newShare(b *testing.B) *share {
	sizes := strings.NewReplacer(":users", fmt.Sprint(shareUsers), ":regions", fmt.Sprint(shareRegions), ":history", "0")
	folder, err := workloads.Demo()
	if err != nil {
		b.Fatal(err)
	}
	var script []string
	for _, name := range []string{"schema.sql", "seed.sql"} {
		text, err := fs.ReadFile(folder, name)
		if err != nil {
			b.Fatal(err)
		}
		script = append(script, sizes.Replace(string(text)))
	}
	s := &share{harness: newHarness(b, script...), random: rand.New(rand.NewPCG(1, 2)), plans: map[string]*plan.Query{}}
	for u := 1; u <= shareUsers; u++ {
		if (u-1)/10%shareSample == 0 {
			s.specs = append(s.specs, s.specsOf(u))
		}
	}
	s.random.Shuffle(len(s.specs), func(i, j int) { s.specs[i], s.specs[j] = s.specs[j], s.specs[i] })
	return s
}

func regionOf(u int) int { return 1 + (u-1)*(u-1)*shareRegions/shareUsers/shareUsers }

var skills = []string{"plumbing", "electrical", "heating", "network"}

func (s *share) specsOf(u int) (specs []Spec) {
	add := func(sql string, params ...any) {
		texts := make([]*string, len(params))
		for i, param := range params {
			texts[i] = new(fmt.Sprint(param))
		}
		var err error
		if s.plans[sql] == nil {
			if s.plans[sql], err = planner.Live(s.pin.Snapshot().Catalog(), "authenticated", sql); err != nil {
				s.t.Fatal(err)
			}
		}
		spec := Spec{Query: s.plans[sql]}
		if spec.Args, err = spec.Query.Bind(texts, "authenticated", fmt.Sprintf(`{"sub": "%d", "cleared": %t}`, u, u%3 == 0), nil); err != nil {
			s.t.Fatal(err)
		}
		specs = append(specs, spec)
	}
	const open, newest = ` FROM jobs WHERE region_id = $1 AND status = 'open' `, ` ORDER BY created_at DESC, id DESC LIMIT `
	region := regionOf(u)
	if u%10 != 0 {
		add(`SELECT id, title, priority, price, due_at`+open+`AND skill = $2`+newest+`$3`, region, skills[u%4], 5+u/4%2*5)
		add(`SELECT j.id, j.title, j.status, j.due_at, c.name, c.address, c.phone FROM jobs j LEFT JOIN customers c ON c.id = j.customer_id
			WHERE j.assignee_id = $1 AND j.status IN ('assigned', 'started') ORDER BY j.due_at, j.id`, u)
		return specs
	}
	add(`SELECT id, title, skill, priority, price, created_at, due_at`+open+newest+`$2`, region, 25+u/10%3*10)
	add(`SELECT id, title, due_at`+open+newest+`5`, region)
	add(`SELECT id, title, priority, due_at`+open+`AND priority <= $2`+newest+`10`, region, 1+u/10%2)
	add(`SELECT j.id, j.title, j.price, j.due_at, c.name FROM jobs j JOIN customers c ON c.id = j.customer_id
		WHERE j.region_id = $1 AND j.status = 'open' AND j.price >= $2 ORDER BY j.created_at DESC, j.id DESC LIMIT 10`, region, 250+u/10%7*20)
	add(`SELECT status, count(*), sum(price) FROM jobs WHERE region_id = $1 AND status IN ('open', 'assigned', 'started') GROUP BY status ORDER BY status`, region)
	add(`SELECT id, name, lat, lon, jobs_done, seen_at FROM technicians WHERE dispatcher_id = $1 ORDER BY id`, u)
	return specs
}

func (s *share) openAll() (windows int) {
	for _, specs := range s.specs {
		set := s.router.newSet(s.config)
		s.sets, set.Summaries = append(s.sets, set), s.summaries
		for _, spec := range specs {
			if _, err := set.Open(&s.pass, s.job(Start), spec); err != nil {
				s.t.Fatal(err)
			}
			windows++
		}
	}
	return windows
}

func (s *share) closeSets() {
	for _, set := range s.sets {
		for _, w := range set.windows {
			set.Close(w)
		}
	}
	s.sets = nil
}

func (s *share) applyAll(commits []entry.Commit) (deliveries int) {
	for i := range commits {
		c := &commits[i]
		if s.pin.Advance(c.Position); s.log != nil {
			s.log.Append(commits[i : i+1])
			s.summaries.Tend()
		}
		for _, set := range s.router.Route(c) {
			deliveries += len(set.Advance(&s.pass, s.job(Commit)))
		}
	}
	return deliveries
}

// write draws a transaction by Tallyhouse's weights.
func (s *share) write() string {
	r := s.random
	tech := r.IntN(shareUsers/10)*10 + 1 + r.IntN(9)
	region, seen := regionOf(tech), fmt.Sprintf(`UPDATE technicians SET seen_at = now() WHERE id = %d`, tech)
	nth := func(n int) string {
		return fmt.Sprintf(` WHERE id = (SELECT id FROM jobs WHERE status = 'open' AND region_id = %d ORDER BY created_at DESC, id DESC LIMIT 1 OFFSET %d)`, region, r.IntN(n))
	}
	move := func(from, to string) string {
		return fmt.Sprintf(`UPDATE jobs SET status = '%s' WHERE id = (SELECT id FROM jobs WHERE assignee_id = %d AND status = '%s' ORDER BY id LIMIT 1); %s`, to, tech, from, seen)
	}
	switch n := r.IntN(982); {
	case n < 460:
		return fmt.Sprintf(`UPDATE technicians SET lat = lat + 0.001, lon = lon - 0.001, seen_at = now() WHERE id = %d`, tech)
	case n < 560:
		return fmt.Sprintf(`INSERT INTO jobs (region_id, customer_id, skill, priority, confidential, title, price, due_at) VALUES (%d, %d, '%s', %d, %t, 'Service call %d', %d.5, now())`,
			region, (region-1)*800+1+r.IntN(800), pick(r, skills...), 1+r.IntN(4), r.IntN(20) == 0, r.IntN(1e6), 49+r.IntN(400))
	case n < 682:
		return fmt.Sprintf(`UPDATE jobs SET status = 'assigned', assignee_id = %d %s; %s`, tech, nth(58), seen)
	case n < 802:
		return move("assigned", "started")
	case n < 922:
		return move("started", "done")
	case n < 962:
		return `UPDATE jobs SET priority = 1 + priority % 4` + nth(20)
	case n < 977:
		return fmt.Sprintf(`UPDATE customers SET address = '%d Mill Lane' WHERE id = %d`, r.IntN(900), 1+r.IntN(shareRegions*800))
	default:
		return fmt.Sprintf(`UPDATE region_members SET active = NOT active WHERE user_id = %d`, 19*(1+r.IntN(shareUsers/19)))
	}
}
