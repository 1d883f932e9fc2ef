package cluster

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// stallingDir is a disk whose files cannot be synced while its gate is held.
type stallingDir struct {
	vfs.Dir
	gate *sync.RWMutex
}

type stallingFile struct {
	vfs.File
	gate *sync.RWMutex
}

func (d stallingDir) Create(name string) (vfs.File, error) {
	file, err := d.Dir.Create(name)
	return stallingFile{file, d.gate}, err
}

func (f stallingFile) Sync() error {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.File.Sync()
}

func TestAReaderWhoseDiskStallsHoldsUpNobody(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	stalled, other := f.nodes[0], f.nodes[1]
	var gate sync.RWMutex
	stalled.startOn(stallingDir{stalled.disk, &gate}, stalled)
	f.converge(stalled)
	f.converge(f.nodes...)
	f.reader()
	func() {
		gate.Lock()
		defer gate.Unlock()
		f.bump(5)
		f.converge(other)
		position := other.seen().position
		eventually(t, "the other node moves the slot on", func() bool {
			status := other.Status()
			return status.Role == member.RoleReader && status.Confirmed >= position && stalled.Status().Stalled
		})
	}()
	f.converge(f.nodes...)
}

// doomed stands for a node that runs out of memory as it loads its tables. Its disk is then as it left it.
type doomed struct {
	*node
	disk chan *vfs.Memory
}

func (d doomed) Install(history lsn.History, tables *store.Store) {
	select {
	case d.disk <- d.node.disk.Clone():
	default:
	}
	d.node.Install(history, tables)
}

func TestANodeThatKeepsDyingInItsLogGivesItUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.converge(n)
	history := n.seen().history
	die := func(times int, usedBytes int64) {
		n.stop()
		n.config.memoryUsed = func() int64 { return usedBytes }
		db := n.config.DB
		n.config.DB = "postgres://fanlight@" + freeAddress(t) // So the slot stays where that disk needs it.
		for range times {
			left := make(chan *vfs.Memory, 1)
			n.startOn(n.disk, doomed{n, left})
			disk := <-left
			n.stop()
			n.disk = disk
		}
		n.config.DB = db
	}
	die(2*maxStrikes, 1<<20)
	if f.converge(n); n.seen().history != history {
		t.Fatal("kills of a node that had memory to spare cost the history")
	}
	for _, death := range []struct {
		times     int
		usedBytes int64
	}{{3, MemoryLimit()}, {6, heavyBytes}} {
		for range 2 {
			die(death.times-1, death.usedBytes)
			if f.converge(n); n.seen().history != history {
				t.Fatalf("%+v: it gave up too soon", death)
			}
		}
		die(death.times, death.usedBytes)
		if f.converge(n); n.seen().history == history || n.seen().installs != 1 {
			t.Errorf("%+v: it loaded its own tables again", death)
		}
		history = n.seen().history
	}
	n.stop()
	if f.converge(n); n.seen().history != history {
		t.Error("it gave up its new tables too")
	}
}

func TestTheRowsOfADroppedTableLeaveTheDisk(t *testing.T) {
	t.Parallel()
	// The mark is short, so that compression leaves it whole. No number, name or base64 in the files can have it.
	const mark = "q~Z^"
	const secret = mark + "-1111-1111-1111"
	f := newFixture(t, 1)
	n := f.nodes[0]
	n.config.Retain, n.config.MaxLogBytes = time.Second, 0
	f.exec("INSERT INTO filler VALUES (1, 'copied " + secret + "')")
	f.converge(n)
	f.exec("INSERT INTO filler VALUES (2, 'logged " + secret + "')")
	holders := func() (files int) {
		disk := n.disk.Clone()
		names, err := disk.List()
		check(t, err)
		for _, name := range names {
			file, err := disk.Open(name)
			check(t, err)
			size, sizeErr := file.Size()
			content := make([]byte, size)
			if size > 0 {
				_, err = file.ReadAt(content, 0)
			}
			if check(t, errors.Join(err, sizeErr)); strings.Contains(string(content), mark) {
				files++
			}
		}
		return files
	}
	eventually(t, "the checkpoint and the log have the rows", func() bool { return holders() == 2 })
	defer n.seen().tables.PinHead().Release() // The engine holds on to more than the history.
	f.exec("DROP TABLE filler")
	eventually(t, "no file has them", func() bool { return holders() == 0 })
	history := n.seen().history
	n.stop()
	if f.converge(n); n.seen().history != history {
		t.Error("what was left was no use")
	}
}

// A process that was killed keeps its port and its lock until the kernel has freed its memory.
func TestANodeOutwaitsThePortAndTheLockOfItsLastRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	config := f.nodes[0].config
	config.Dir = t.TempDir()
	port, err := net.Listen("tcp", config.PeerListen)
	check(t, err)
	lock, err := vfs.OpenDisk(config.Dir)
	check(t, err)
	time.AfterFunc(200*time.Millisecond, func() { lock.Close() })
	time.AfterFunc(400*time.Millisecond, func() { port.Close() })
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	c, err := Start(ctx, config, &node{t: t})
	check(t, err)
	stop()
	check(t, c.Wait())
}

// slowArrivalDir is a disk that takes some time over a peer's checkpoint.
type slowArrivalDir struct {
	vfs.Dir
	takes time.Duration
}

func (d slowArrivalDir) Rename(from, to string) error {
	if from == "arriving" {
		time.Sleep(d.takes)
	}
	return d.Dir.Rename(from, to)
}

func TestANodeJoinsWhileTablesAreRemovedAgainAndAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	old, joining := f.nodes[0], f.nodes[1]
	old.config.Retain = 500 * time.Millisecond
	f.converge(old)
	joining.startOn(slowArrivalDir{joining.disk, 3 * time.Second}, joining)
	eventually(t, "the new node is ready", func() bool {
		f.exec("INSERT INTO filler VALUES (1, 'row')")
		f.exec("DROP TABLE filler; CREATE TABLE filler (id bigint PRIMARY KEY, body text NOT NULL)")
		time.Sleep(100 * time.Millisecond)
		return joining.Ready()
	})
	f.converge(f.nodes...)
}
