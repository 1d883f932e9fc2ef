// Command bare runs readers of the log that parse only the commits' times, side by side, and a bulk update at intervals.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"net"
	"syscall"
	"golang.org/x/sys/unix"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/pacing"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

type sample struct{ at, sent, read int64 }

var ctx = context.Background()
var mu sync.Mutex
var stop atomic.Bool

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
func now() int64 { return time.Now().UnixMicro() - 946684800e6 }
func cpu(pid uint32) (u, k float64) {
	f := strings.Fields(strings.SplitN(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))), ") ", 2)[1])
	return must(strconv.ParseFloat(f[11], 64)) / 100, must(strconv.ParseFloat(f[12], 64)) / 100
}

type reader struct {
	name    string
	pid     uint32
	samples []sample
	bytes   int
	u, k    float64
	socket net.Conn
	packets0 uint32
}

func (r *reader) packets() (n uint32) {
	must(r.socket.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			n = info.Data_segs_in
		}
	})
	return n
}

func (r *reader) run(url string, n int) {
	o := map[string]string{"pub": "everything", "mem": "256kB", "trip": "1us", "i": "10", "p": "20", "stream": "on", "bin": "false"}
	for _, kv := range strings.Split(r.name, ",") {
		k, v, _ := strings.Cut(kv, "=")
		o[k] = v
	}
	_, phys := o["physical"]
	if _, unix := o["unix"]; unix {
		url += "&host=/var/tmp/bare"
	}
	config := must(pgconn.ParseConfig(url + "&replication=database"))
	var window atomic.Int64
	if !phys {
		window.Store(int64(must(time.ParseDuration(o["trip"]))))
	}
	pacing.Integral, pacing.Proportion = time.Duration(must(strconv.Atoi(o["i"]))), time.Duration(must(strconv.Atoi(o["p"])))
	config.DialFunc = pacing.Dialer(&window)
	conn := must(pgconn.ConnectConfig(ctx, config))
	r.pid = conn.PID()
	fmt.Fprintln(os.Stderr, "pid", r.pid, r.name)
	q := ""
	var scan func([]byte, func(int64)) error
	if phys {
		var hi, lo uint64
		fmt.Sscanf(string(must(conn.Exec(ctx, "select pg_current_wal_flush_lsn()").ReadAll())[0].Rows[0][0]), "%X/%X", &hi, &lo)
		at := lsn.Position(hi<<32|lo) &^ 8191
		q, scan = "START_REPLICATION PHYSICAL "+at.String(), physical.CommitTimes(at)
	} else {
		must(conn.Exec(ctx, "SET logical_decoding_work_mem='"+o["mem"]+"'").ReadAll())
		must(conn.Exec(ctx, fmt.Sprintf("CREATE_REPLICATION_SLOT bare%d_%d TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')", n, r.pid)).ReadAll())
		q = fmt.Sprintf("START_REPLICATION SLOT bare%d_%d LOGICAL 0/0 (proto_version '2', streaming '%s', binary '%s', publication_names '%s')", n, r.pid, o["stream"], o["bin"], o["pub"])
	}
	h := must(conn.Hijack())
	socket := h.Conn.(*pacing.Conn)
	hold := socket.HoldBack()
	_, hold.Unhurried = o["unhurried"]
	r.socket = socket.Conn.Conn
	h.Frontend.SendQuery(&pgproto3.Query{String: q})
	h.Frontend.Flush()
	go func() {
		for range time.Tick(time.Second) {
			h.Conn.Write(physical.AppendStatus(nil, 0, 0, false))
		}
	}()
	go func() {
		bytes, amid := 0, false
		for !stop.Load() {
			hold.Large = bytes > pacing.LargeBytes && amid
			switch m := must(h.Frontend.Receive()).(type) {
			case *pgproto3.ErrorResponse:
				panic(m.Message)
			case *pgproto3.CopyData:
				if m.Data[0] != 'w' {
					continue
				}
				sent, d := int64(binary.BigEndian.Uint64(m.Data[17:])), m.Data[25:]
				hold.SentAt = time.Duration(sent) * time.Microsecond
				bytes += len(d)
				r.bytes += len(m.Data) + 5
				commit := func(at int64) {
					hold.NoteCommit(time.Duration(at) * time.Microsecond)
					r.samples, bytes = append(r.samples, sample{at, sent, now()}), 0
				}
				if phys {
					must(0, scan(d, commit))
					continue
				}
				switch d[0] {
				case 'B', 'S':
					amid = true
				case 'E':
					amid = false
				case 'C':
					amid = false
					commit(int64(binary.BigEndian.Uint64(d[18:])))
				case 'c':
					commit(int64(binary.BigEndian.Uint64(d[22:])))
				}
			}
		}
	}()
}

func main() {
	db, far := flag.String("db", "", ""), flag.String("far", "", "the URL for readers")
	updates, every := flag.Int("n", 20, ""), flag.Duration("every", 2*time.Second, "")
	flag.Parse()
	var readers []*reader
	for i, name := range flag.Args() {
		r := &reader{name: name, samples: make([]sample, 0, 2<<20)}
		if *far == "" {
			far = db
		}
		r.run(*far, i)
		readers = append(readers, r)
	}
	conn := must(pgconn.Connect(ctx, *db))
	time.Sleep(3 * time.Second)
	start := now()
	for _, r := range readers {
		r.u, r.k = cpu(r.pid)
		r.bytes, r.packets0 = 0, r.packets()
	}
	var spans [][2]int64
	var open int64
	for i, tick := 0, time.NewTicker(*every); i < *updates; i++ {
		a := now()
		_, err := conn.Exec(ctx, fmt.Sprintf("UPDATE jobs SET due_at = due_at + interval '1 hour' WHERE status = 'open' AND region_id %% 3 = %d", i%3)).ReadAll()
		if err != nil {
			fmt.Println(err)
		}
		spans, open = append(spans, [2]int64{a, now()}), open+now()-a
		<-tick.C
	}
	end := now()
	stop.Store(true)
	secs := float64(end-start) / 1e6
	fmt.Printf("%d updates, open %d ms\n", *updates, open/int64(*updates)/1000)
	for _, r := range readers {
		u, k := cpu(r.pid)
		// A scaled quantile weights the quiet time as if the update came every 20 s.
		busyTime := float64(open)/1e6 + 0.5*float64(*updates)
		weight := (20*float64(*updates) - busyTime) / (secs - busyTime)
		type point struct{ v, w float64 }
		var sent, read []point
		worst := make([]float64, len(spans))
		late, n := 0, 0
		for _, s := range r.samples {
			if s.at < start || s.at > end {
				continue
			}
			n++
			w := weight
			for i, span := range spans {
				if s.at >= span[0] && s.at <= span[1]+500e3 {
					w, worst[i] = 1, max(worst[i], float64(s.read-s.at)/1e3)
					if s.read-s.at > 12e3 {
						late++
					}
				}
			}
			sent, read = append(sent, point{float64(s.sent-s.at) / 1e3, w}), append(read, point{float64(s.read-s.at) / 1e3, w})
		}
		quantiles := func(ps []point) (out string) {
			slices.SortFunc(ps, func(a, b point) int { return int(1e3 * (a.v - b.v)) })
			total := 0.0
			for _, p := range ps {
				total += p.w
			}
			for _, q := range []float64{.5, .99, .997} {
				sum := 0.0
				for _, p := range ps {
					if sum += p.w; sum >= q*total {
						out += fmt.Sprintf(" %5.1f", p.v)
						break
					}
				}
			}
			return out
		}
		slices.Sort(worst)
		fmt.Printf("%-20s %5.0f pk/s %5.0f tx/s %4.1f MB/s cpu %.2f+%.2f sent%s read%s worst %.0f,%.0f late %d\n", r.name, float64(r.packets()-r.packets0)/secs, float64(n)/secs, float64(r.bytes)/secs/1e6,
			(u-r.u)/secs, (k-r.k)/secs, quantiles(sent), quantiles(read), worst[len(worst)/2], worst[len(worst)*9/10], late / *updates)
	}
}
