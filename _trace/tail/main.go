// tail DIR says where the late deliveries of a traced run come from.
package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"syscall"
	"unsafe"
)

type R struct {
	Kind, N int32
	At, Key int64
}

const (
	Queued = 7 + iota
	Client
	Batch
	Steal
	Applying
	Staging
	Foreseeing
	Routing
	Saving
	Advancing
	Running
	Visit
)

type W struct {
	v int64
	w int
}

func q(ws []W, p ...float64) (out []float64) {
	slices.SortFunc(ws, func(a, b W) int { return cmp.Compare(a.v, b.v) })
	total := 0
	for _, w := range ws {
		total += w.w
	}
	for _, p := range p {
		sum, v := 0, 0.0
		for _, w := range ws {
			if sum += w.w; float64(sum) >= p*float64(total) {
				v = float64(w.v) / 1000
				break
			}
		}
		out = append(out, v)
	}
	return
}

type C struct {
	at             [7]int64
	rows           int32
	queued, client []R
}

func main() {
	by := map[int32][]R{}
	files, _ := filepath.Glob(os.Args[1] + "/*.trace")
	for fi, name := range files {
		f, _ := os.Open(name)
		st, _ := f.Stat()
		m, _ := syscall.Mmap(int(f.Fd()), 0, int(st.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
		for _, r := range unsafe.Slice((*R)(unsafe.Pointer(&m[0])), len(m)/24) {
			if r.At == 0 {
				break
			}
			if r.Kind == Client {
				r.N |= int32(fi) << 24
			}
			by[r.Kind] = append(by[r.Kind], r)
		}
	}
	for _, rs := range by {
		slices.SortFunc(rs, func(a, b R) int { return cmp.Compare(a.At, b.At) })
	}
	from, to := int64(1<<62), int64(0)
	for _, r := range by[Client] {
		from, to = min(from, r.Key), max(to, r.Key)
	}
	cs := map[int64]*C{}
	var bulks []int64
	for s := range int32(7) {
		for _, r := range by[s] {
			if r.Key < from || r.Key > to {
				continue
			}
			if cs[r.Key] == nil {
				cs[r.Key] = &C{}
			}
			c := cs[r.Key]
			c.at[s], c.rows = r.At-r.Key, max(c.rows, r.N)
			if s == 5 && r.N >= 10000 {
				bulks = append(bulks, r.Key)
			}
		}
	}
	for _, r := range by[Queued] {
		if c := cs[r.Key]; c != nil {
			c.queued = append(c.queued, r)
		}
	}
	touched := map[[2]int64]bool{}
	for _, r := range by[Client] {
		if c := cs[r.Key]; c != nil {
			if c.client = append(c.client, r); c.rows >= 10000 {
				touched[[2]int64{r.Key, int64(r.N >> 8)}] = true
			}
		}
	}
	between := func(kind int32, a, b int64) []R {
		rs := by[kind]
		return rs[sort.Search(len(rs), func(i int) bool { return rs[i].At >= a }):sort.Search(len(rs), func(i int) bool { return rs[i].At >= b })]
	}
	grown := func(kind int32, a, b int64) float64 {
		rs := by[kind]
		at := func(t int64) float64 {
			i := min(max(sort.Search(len(rs), func(i int) bool { return rs[i].At >= t }), 1), len(rs)-1)
			return float64(rs[i-1].Key) + float64(rs[i].Key-rs[i-1].Key)*float64(t-rs[i-1].At)/float64(max(rs[i].At-rs[i-1].At, 1))
		}
		return (at(b) - at(a)) / 1000
	}
	var gcs [][2]int64
	was := false
	for _, r := range between(Batch, from, to) {
		if r.N == 1 && !was {
			gcs = append(gcs, [2]int64{r.At, r.At})
		}
		if was {
			gcs[len(gcs)-1][1] = r.At
		}
		was = r.N == 1
	}
	inGC := func(a, b int64) bool { return slices.ContainsFunc(gcs, func(g [2]int64) bool { return a <= g[1]+20000 && b >= g[0] }) }
	saving := func(a, b int64) bool {
		return slices.ContainsFunc(by[Saving], func(r R) bool { return a <= r.At && b >= r.At-r.Key })
	}
	near := func(t int64) int64 {
		for _, b := range bulks {
			if t > b-600000 && t < b+400000 {
				return b
			}
		}
		return 0
	}
	if trials := between(40, from, to-2900000); len(trials) > 0 {
		fmt.Println("hog*100+variant: each cycle's marking ms/p99/late>20; cores")
		lines := map[int32]string{}
		for _, t := range trials {
			var ws []W
			late, mark := 0, int64(0)
			for _, r := range between(Client, t.At, t.At+2900000) {
				if near(r.Key) == 0 {
					if ws = append(ws, W{r.At - r.Key, int(r.N & 255)}); r.At-r.Key > 20000 {
						late += int(r.N & 255)
					}
				}
			}
			for _, g := range gcs {
				if g[0] >= t.At && g[0] < t.At+500000 {
					mark = g[1] - g[0]
				}
			}
			lines[t.N] += fmt.Sprintf(" %d/%.0f/%.1fk", mark/1000, q(ws, .99)[0], float64(late)/1000)
		}
		for _, k := range slices.Sorted(maps.Keys(lines)) {
			fmt.Printf("%d:%s\n", k, lines[k])
		}
	}
	names := []string{"own", "open", "after,touched", "after,other", "gc", "saving", "rest"}
	class := func(r R) int {
		switch b := near(r.Key); {
		case b == r.Key:
			return 0
		case b != 0 && r.Key < b:
			return 1
		case b != 0 && touched[[2]int64{b, int64(r.N >> 8)}]:
			return 2
		case b != 0:
			return 3
		case inGC(r.Key, r.At):
			return 4
		case saving(r.Key, r.At):
			return 5
		}
		return 6
	}
	var all []W
	total := 0
	for _, r := range by[Client] {
		all, total = append(all, W{r.At - r.Key, int(r.N & 255)}), total+int(r.N&255)
	}
	ps := q(all, .5, .9, .99, .999)
	saved := int64(0)
	for _, r := range between(Saving, from, to) {
		saved += r.Key
	}
	fmt.Printf("%ds n=%d p50,90,99,99.9=%.1f cores=%.2f steal=%.1fs saving=%ds\n", (to-from)/1e6, total, ps, grown(Batch, from, to)*1000/float64(to-from), grown(Steal, from, to)/1000, saved/1e6)
	limits := []int64{20000, 35000, int64(ps[2] * 1000)}
	var late [7][3]int
	var seg [7][7]float64
	var segN [7]float64
	episodes, perBulk := map[int64]int{}, map[int64]*[4]int{}
	for _, b := range bulks {
		perBulk[b] = new([4]int)
	}
	for _, r := range by[Client] {
		for i, l := range limits {
			if r.At-r.Key > l {
				k := class(r)
				late[k][i] += int(r.N & 255)
				if i == 0 && k >= 4 {
					episodes[(r.Key-from)/500000] += int(r.N & 255)
				} else if i == 0 {
					perBulk[near(r.Key)][k] += int(r.N & 255)
				}
			}
		}
	}
	var stage [7][]W
	edges := []int64{-600, -400, -200, -50, 0, 10, 20, 40, 70, 100, 150, 250, 400}
	bins := make([][7][]W, len(edges))
	for key, c := range cs {
		w := 7
		if c.rows >= 10000 {
			w = 1
		}
		for i, r := range c.client {
			if len(c.queued) == 0 {
				break
			}
			ages := [7]int64{c.at[0], c.at[1], c.at[3], c.at[5], c.at[6], c.queued[min(i, len(c.queued)-1)].At - key, r.At - key}
			n, bin := int(r.N&255)*w, len(edges)-1
			if b := near(key); b != 0 {
				bin = sort.Search(len(edges), func(i int) bool { return edges[i]*1000 > key-b }) - 1
			}
			for s, a := range ages {
				if stage[s] = append(stage[s], W{a, n}); w > 1 {
					bins[bin][s] = append(bins[bin][s], W{a, n})
				}
			}
			if ages[6] > 20000 {
				k, prev := class(r), int64(0)
				segN[k] += float64(n)
				for s, a := range ages {
					seg[k][s] += float64(a-prev) * float64(n) / 1000
					prev = a
				}
			}
		}
	}
	fmt.Print("p50/p99 at sent,read,fenced,applied,advanced,queued,client:")
	for s := range stage {
		v := q(stage[s], .5, .99)
		fmt.Printf(" %.1f/%.0f", v[0], v[1])
	}
	fmt.Println("\nper 10000: >20 >35 >p99; mean ms in each step of those >20")
	for k, name := range names {
		for s := range seg[k] {
			seg[k][s] /= max(segN[k], 1)
		}
		f := 1e4 / float64(total)
		fmt.Printf("%s %.0f %.0f %.0f %.0f\n", name, float64(late[k][0])*f, float64(late[k][1])*f, float64(late[k][2])*f, seg[k])
	}
	fmt.Println("update: s sent read fenced applied advanced|first half last|late open,touched,other|steal")
	for _, b := range bulks {
		c := cs[b]
		if len(c.client) == 0 {
			continue
		}
		age := func(i int) int64 { return (c.client[i].At - b) / 1000 }
		fmt.Printf("%d %d %d %d %d %d|%d %d %d|%v|%.0f", (b-from)/1e6, c.at[0]/1000, c.at[1]/1000, c.at[3]/1000, c.at[5]/1000, c.at[6]/1000, age(0), age(len(c.client)/2), age(len(c.client)-1), perBulk[b][1:], grown(Steal, b-400000, b+200000))
		if inGC(b-400000, b+200000) {
			fmt.Print(" GC")
		}
		if saving(b-400000, b+200000) {
			fmt.Print(" SAVE")
		}
		fmt.Println()
	}
	fmt.Println("from: p50 sent,fenced,applied,queued,client p90 client|cores apply stage foresee advance route narrow crowded promoted wide costly")
	for i, bin := range bins {
		a, b := int64(-2000), int64(-1000)
		if i < len(edges)-1 {
			a, b = edges[i], edges[i+1]
		}
		fmt.Printf("%d: %.0f %.0f %.0f %.0f %.0f|", a, q(bin[0], .5)[0], q(bin[2], .5)[0], q(bin[3], .5)[0], q(bin[5], .5)[0], q(bin[6], .5, .9))
		cpu := 0.0
		for _, k := range bulks {
			cpu += grown(Batch, k+a*1000, k+b*1000)
		}
		span := float64(b-a) * float64(len(bulks))
		fmt.Printf("%.1f", cpu/span)
		for _, kind := range []int32{Applying, Staging, Foreseeing, Advancing, Routing, Visit, Visit + 1, Visit + 2, Visit + 3, Visit + 4} {
			sum := int64(0)
			for _, k := range bulks {
				for _, r := range between(kind, k+a*1000, k+b*1000+200000) {
					sum += max(0, min(r.At, k+b*1000)-max(r.At-r.Key, k+a*1000))
				}
			}
			fmt.Printf(" %.0f", float64(sum)/10/span)
		}
		fmt.Println()
	}
	fmt.Println("ms after fenced, medians: applying from,to; advanced; routed; narrow queue empty; promoted empty")
	var marks [6][]W
	for _, b := range bulks {
		f, ap := b+cs[b].at[3], b+cs[b].at[5]
		mark := func(i int, t int64) { marks[i] = append(marks[i], W{t - f, 1}) }
		rs := between(Applying, f, ap+1)
		if len(rs) == 0 {
			continue
		}
		mark(0, rs[len(rs)-1].At-rs[len(rs)-1].Key)
		mark(1, ap)
		mark(2, b+cs[b].at[6])
		if rs = between(Routing, b+cs[b].at[6], ap+200000); len(rs) > 1 {
			mark(3, rs[1].At)
		}
		for i, kind := range []int32{Visit, Visit + 2} {
			last := ap
			for _, r := range between(kind, ap, ap+300000) {
				if r.N > 5000 {
					last = r.At
				}
			}
			mark(4+i, last)
		}
		if os.Getenv("FILES") != "" {
			f, _ := os.OpenFile(os.Getenv("FILES"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
			fmt.Fprintln(f, b, b+cs[b].at[3], ap)
		}
	}
	for i := range marks {
		fmt.Printf("%.1f ", q(marks[i], .5)[0])
	}
	fmt.Println()
	fmt.Print("spans n/s,mean,p99,max us:")
	for _, kind := range []int32{Applying, Staging, Foreseeing, Advancing, Routing, Visit, Visit + 1, Visit + 2, Visit + 3, Visit + 4} {
		var ws []W
		sum := int64(0)
		for _, r := range between(kind, from, to) {
			ws, sum = append(ws, W{r.Key * 1000, 1}), sum+r.Key
		}
		fmt.Printf(" %d,%d,%.0f", int64(len(ws))*1e6/(to-from), sum/int64(max(len(ws), 1)), q(ws, .99, 1))
	}
	fmt.Print("\ngc s+ms:")
	for _, g := range gcs {
		fmt.Printf(" %.1f+%d", float64(g[0]-from)/1e6, (g[1]-g[0])/1000)
	}
	fmt.Print("\nsaves:")
	for _, r := range between(Saving, from, to) {
		fmt.Printf(" %.0f+%d", float64(r.At-r.Key-from)/1e6, r.Key/1000)
	}
	fmt.Print("\nother episodes s:late(steal cores us/visit visits/ms commits/ms waited):")
	keys := slices.SortedFunc(maps.Keys(episodes), func(a, b int64) int { return episodes[b] - episodes[a] })
	for _, k := range keys[:min(len(keys), 8)] {
		a, b := from+k*500000, from+k*500000+500000
		mean := func(kind int32) (sum int64) {
			rs := between(kind, a, b)
			for _, r := range rs {
				sum += r.Key
			}
			return sum / int64(max(len(rs), 1))
		}
		fmt.Printf(" %.1f:%d(%.0f c%.1f v%d n%d a%d w%.0f)", float64(k)/2, episodes[k], grown(Steal, a, b), grown(Batch, a, b)/500, mean(Visit), len(between(Visit, a, b))/500, len(between(5, a, b))*7/500, grown(Running, a, b))
	}
	fmt.Println()
}
