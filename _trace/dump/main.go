// dump FILE [SITE...] counts a heap dump's pointers by where their objects were allocated, and says who points to some.
package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sort"
	"strings"
)

type obj struct {
	addr, size uint64
	to         []uint64
	offs       []uint32
	site       string
}

func main() {
	b, _ := os.ReadFile(os.Args[1])
	b = b[16:]
	u := func() uint64 { v, n := binary.Uvarint(b); b = b[n:]; return v }
	us := func(n int) {
		for range n {
			u()
		}
	}
	s := func() []byte { n := u(); v := b[:n]; b = b[n:]; return v }
	fields := func(c []byte) (to []uint64, offs []uint32) {
		for u() != 0 {
			o := u()
			if p := binary.LittleEndian.Uint64(c[o:]); p != 0 {
				to, offs = append(to, p), append(offs, uint32(o))
			}
		}
		return
	}
	var objs []obj
	var roots []uint64
	sites, samples := map[uint64]string{}, map[uint64]uint64{}
loop:
	for {
		switch t := u(); t {
		case 0:
			break loop
		case 1:
			a, c := u(), s()
			to, offs := fields(c)
			objs = append(objs, obj{addr: a, size: uint64(len(c)), to: to, offs: offs})
		case 2:
			s()
			roots = append(roots, u())
		case 3:
			us(2)
			s()
			u()
		case 4:
			us(8)
			s()
			us(4)
		case 5:
			us(3)
			c := s()
			us(3)
			s()
			to, _ := fields(c)
			roots = append(roots, to...)
		case 6:
			us(4)
			s()
			s()
			u()
		case 7, 11:
			roots = append(roots, u(), u())
			us(3)
		case 8:
			us(2)
		case 9:
			us(3)
		case 10:
			us(24 + 256 + 1)
		case 12, 13:
			u()
			to, _ := fields(s())
			roots = append(roots, to...)
		case 14:
			us(7)
		case 15:
			us(6)
		case 16:
			id := u()
			u()
			var names []string
			for range u() {
				f := string(s())
				s()
				line := u()
				if strings.Contains(f, "fanlight/") && len(names) < 1 || len(names) == 0 && strings.HasPrefix(f, "crypto/tls") {
					f, _, _ = strings.Cut(f, "[")
					names = append(names, fmt.Sprint(f[strings.LastIndex(f, "/")+1:], ":", line))
				}
			}
			sites[id] = strings.Join(names, "<") + " "
			us(2)
		case 17:
			a := u()
			samples[a] = u()
		default:
			panic(t)
		}
	}
	slices.SortFunc(objs, func(a, b obj) int { return cmp.Compare(a.addr, b.addr) })
	find := func(p uint64) int {
		i := sort.Search(len(objs), func(i int) bool { return objs[i].addr > p }) - 1
		if i < 0 || p >= objs[i].addr+objs[i].size {
			return -1
		}
		return i
	}
	for a, id := range samples {
		if i := find(a); i >= 0 {
			objs[i].site = sites[id]
		}
	}
	parent := make([]int32, len(objs))
	var queue []int
	for _, p := range roots {
		if i := find(p); i >= 0 && parent[i] == 0 {
			parent[i], queue = -1, append(queue, i)
		}
	}
	type sum struct{ n, ptrs, mb float64 }
	by := map[string]*sum{}
	total := 0
	for k := 0; k < len(queue); k++ {
		o, ptrs := &objs[queue[k]], 0
		for _, p := range o.to {
			if i := find(p); i >= 0 {
				if ptrs++; parent[i] == 0 {
					parent[i], queue = int32(queue[k]+1), append(queue, i)
				}
			}
		}
		total += ptrs
		if o.site != "" {
			w := 1 / (1 - math.Exp(-float64(o.size)/2048))
			if by[o.site] == nil {
				by[o.site] = new(sum)
			}
			t := by[o.site]
			t.n, t.ptrs, t.mb = t.n+w, t.ptrs+w*float64(ptrs), t.mb+w*float64(o.size)/1e6
		}
	}
	fmt.Println(len(queue), "objects", total, "pointers")
	for _, k := range slices.SortedFunc(maps.Keys(by), func(a, b string) int { return cmp.Compare(by[b].ptrs+by[b].n, by[a].ptrs+by[a].n) })[:60] {
		fmt.Printf("%5.0fk ptrs %4.0fk objs %4.0f MB %s\n", by[k].ptrs/1e3, by[k].n/1e3, by[k].mb, k)
	}
	for _, want := range os.Args[2:] {
		paths := map[string]int{}
		for _, i := range queue {
			if !strings.Contains(objs[i].site, want) {
				continue
			}
			path := ""
			for j, d := int(parent[i])-1, 0; j >= 0 && d < 3; j, d = int(parent[j])-1, d+1 {
				path += fmt.Sprint(" < ", objs[j].site, objs[j].size)
			}
			paths[path]++
		}
		fmt.Println(want)
		keys := slices.SortedFunc(maps.Keys(paths), func(a, b string) int { return paths[b] - paths[a] })
		for _, k := range keys[:min(10, len(keys))] {
			fmt.Println(paths[k], k)
		}
	}
}
