// Package trace records when commits pass each point. It is for measuring only.
package trace

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type Record struct {
	Kind, N int32
	At, Key int64
}

const (
	Queued = 7 + iota
	Client
	Batch // Key is the CPU time so far, N whether marking
	Steal
	Applying // spans: Key is the length
	Staging
	Foreseeing
	Routing
	Saving
	Advancing
	Running
	Visit // plus the rank; N is the wait
)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

var (
	records []Record
	next    atomic.Int64
)

func init() {
	dir := os.Getenv("TRACE_DIR")
	if dir == "" || len(os.Args) < 2 || os.Args[1] != "node" && os.Args[1] != "bench-worker" {
		return
	}
	f, err := os.Create(fmt.Sprintf("%s/%s-%d.trace", dir, os.Args[1], os.Getpid()))
	if err != nil {
		panic(err)
	}
	const n = 48 << 20
	f.Truncate(n * 24)
	m, err := syscall.Mmap(int(f.Fd()), 0, n*24, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	records = unsafe.Slice((*Record)(unsafe.Pointer(&m[0])), n)
	if os.Args[1] == "node" {
		if os.Getenv("DUMP") != "" {
			runtime.MemProfileRate = 2048
		}
		if v := os.Getenv("TRIAL"); v != "" {
			go trial(dir, strings.Fields(v))
		}
		go func() {
			for range time.Tick(250 * time.Millisecond) {
				b, _ := os.ReadFile("/proc/stat")
				s, _ := strconv.Atoi(string(bytes.Fields(b[:200])[8]))
				Add(Steal, 0, Now(), int64(s)*10000)
				tasks, _ := os.ReadDir("/proc/self/task")
				waited := 0
				for _, t := range tasks {
					if b, _ := os.ReadFile("/proc/self/task/" + t.Name() + "/schedstat"); len(b) > 0 {
						n, _ := strconv.Atoi(string(bytes.Fields(b)[1]))
						waited += n / 1000
					}
				}
				Add(Running, 0, Now(), int64(waited))
				if os.Remove(dir+"/heap") == nil {
					f, _ := os.Create(dir + "/heap.pprof")
					runtime.GC()
					pprof.Lookup("allocs").WriteTo(f, 0)
					f.Close()
					if os.Getenv("DUMP") != "" {
						f, _ = os.Create(os.Getenv("DUMP"))
						runtime.GC()
						debug.WriteHeapDump(f.Fd())
						f.Close()
					}
				}
			}
		}()
	}
}

const Trial = 40

var variant atomic.Int32

// On reports whether a change is on.
func On(bit int32) bool { return variant.Load()&bit == 0 }

type gcTrigger struct {
	kind int
	now  int64
	n    uint32
}

//go:linkname gcStart runtime.gcStart
func gcStart(gcTrigger)

// trial forces a collection every 4 s, in each variant by turns. A bit that is set turns its change off.
func trial(dir string, variants []string) {
	for {
		if _, err := os.Stat(dir + "/hog"); err == nil {
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	for i := 0; ; i++ {
		for Now()-lastPart.Load() < 800000 || (Now()-lastPart.Load())%20000000 > 16500000 {
			time.Sleep(50 * time.Millisecond)
		}
		v, _ := strconv.Atoi(variants[i%len(variants)])
		variant.Store(int32(v))
		b, _ := os.ReadFile(dir + "/hog")
		hog, _ := strconv.Atoi(string(bytes.TrimSpace(b)))
		Add(Trial, hog*100+v, Now(), 0)
		switch {
		case v&8 != 0:
		case On(4):
			gcStart(gcTrigger{kind: 1, now: 1 << 62})
		default:
			go runtime.GC()
		}
		time.Sleep(3 * time.Second)
	}
}

var lastPart atomic.Int64

func Now() int64 { return time.Now().UnixMicro() }

func Add(kind, n int, at, key int64) {
	if i := next.Add(1) - 1; i < int64(len(records)) {
		records[i] = Record{int32(kind), int32(n), at, key}
	}
}

var large atomic.Int64

func Stage(stage int, at time.Time, commit int64, rows int) {
	if rows >= 10000 {
		large.Store(commit)
		lastPart.Store(commit)
	}
	if commit%7 == 0 || rows >= 10000 {
		Add(stage, rows, at.UnixMicro(), commit)
	}
}

func Step(commit int64, updates int) {
	if updates > 0 && (commit%7 == 0 || commit == large.Load()) {
		Add(Queued, updates, Now(), commit)
	}
}

func Span(kind, n int, began int64) { now := Now(); Add(kind, n, now, now-began) }

func NoteBatch() {
	var ts syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 2, uintptr(unsafe.Pointer(&ts)), 0)
	marking := 0
	if writeBarrier.enabled {
		marking = 1
	}
	Add(Batch, marking, Now(), ts.Nano()/1000)
}
