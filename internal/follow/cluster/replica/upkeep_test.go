package replica

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// holding lists the files of a disk that have a text.
func holding(t *testing.T, disk *vfs.Memory, text string) (names []string) {
	disk = disk.Clone()
	all, err := disk.List()
	testkit.Check(t, err)
	for _, name := range all {
		file, err := disk.Open(name)
		testkit.Check(t, err)
		content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		if testkit.Check(t, err); strings.Contains(string(content), text) {
			names = append(names, name)
		}
	}
	return names
}

func TestADeletedRowOfALargeTableIsErased(t *testing.T) {
	const secret = "Qx7-kW2p_zR9"
	disk := vfs.NewMemory()
	r, err := Create(disk, Options{MaxLogBytes: 1 << 30, Store: store.Options{MaxBytes: 1}}, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	defer r.Close()
	tables, err := r.Load(quiet)
	testkit.Check(t, err)
	row := value.NewRow(value.Int(2), value.Text(secret))
	commit(t, r, tables, entry.Op{Kind: entry.Insert, Table: 1, New: row})
	_, err = r.checkpoint(tables, tables.Head(), 0, quiet)
	testkit.Check(t, err)
	commit(t, r, tables, entry.Op{Kind: entry.Delete, Table: 1, Old: row})
	if idle(t, r, tables, 5); len(holding(t, disk, secret)) < 2 {
		t.Fatal("the row is not in both the log and the checkpoint")
	}
	erased := make(chan error, 1)
	go func(head lsn.Position) { erased <- r.Erase(t.Context(), head) }(tables.Head())
	for deadline := time.Now().Add(time.Minute); len(erased) == 0 || holding(t, disk, secret) != nil; time.Sleep(time.Millisecond) {
		if idle(t, r, tables, 1); time.Now().After(deadline) {
			t.Fatalf("the row is still in %v", holding(t, disk, secret))
		}
	}
	testkit.Check(t, <-erased)
}

func TestDamageIsFoundThoughNothingReadsTheRows(t *testing.T) {
	disk := vfs.NewMemory()
	r, err := Create(disk, smallLog, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	defer r.Close()
	testkit.Check(t, r.Verify(quiet))
	for _, name := range holding(t, disk, "") {
		if strings.HasSuffix(name, ".sst") {
			file, err := disk.Open(name)
			testkit.Check(t, err)
			_, err = file.WriteAt([]byte("damage"), 20)
			testkit.Check(t, err)
		}
	}
	if err := r.Verify(quiet); !errors.Is(err, changelog.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestTheLogOutlastsSendingACheckpointThatIsLargerThanIt(t *testing.T) {
	r, err := Create(vfs.NewMemory(), smallLog, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	defer r.Close()
	tables, random := checkRows(t, r, 1), rand.NewChaCha8([32]byte{})
	write := func(logs int64) {
		for range logs * smallLog.MaxLogBytes >> 10 {
			noise := make([]byte, 1<<10)
			_, _ = random.Read(noise)
			commit(t, r, tables, entry.Op{Kind: entry.Insert, Table: 1, New: value.NewRow(value.Int(int64(tables.Head()+1)), value.Bytes(string(noise)))})
			_, err := r.Maintain(tables, quiet)
			testkit.Check(t, err)
		}
	}
	write(6)
	sent, meanwhile := r.base, sync.OnceFunc(func() { write(3) })
	testkit.Check(t, r.Send(Progress(func(bytes int) error {
		if bytes > 1<<10 {
			meanwhile()
		}
		return nil
	})))
	if start, _ := r.Bounds(); start > sent || r.base == sent {
		t.Errorf("the checkpoint of %s has arrived, and the log starts at %s", sent, start)
	}
	if idle(t, r, tables, 2*demandRounds); r.LogBytes() > smallLog.MaxLogBytes*5/4 {
		t.Errorf("the log still has %d bytes after the peer has gone", r.LogBytes())
	}
}
