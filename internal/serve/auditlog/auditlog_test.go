package auditlog

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/linequeue"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// disk takes so many bytes, and hangs while it is told to.
type disk struct {
	sync.Mutex
	text []byte
	room int
	hang chan struct{}
}

func (d *disk) Write(p []byte) (int, error) {
	<-d.hang
	d.Lock()
	defer d.Unlock()
	n := min(len(p), d.room-len(d.text))
	d.text = append(d.text, p[:n]...)
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestABadDiskStallsNobodyAndEachLineIsWholeOrCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{room: 5000, hang: make(chan struct{})}
		log, query, sent := start(linequeue.Unclosed(d)), strings.Repeat("x", 64<<10), int64(0)
		flood := func(wantTrouble error) {
			began := time.Now()
			for range 300 {
				log.Write(&Line{Event: Subscribe, Query: query})
				sent++
			}
			waited := time.Since(began)
			time.Sleep(2 * linequeue.StalledAfter)
			if got := log.Trouble(); got != wantTrouble || waited > 0 { //nolint:errorlint // It is the disk's own.
				t.Errorf("the writers waited %s, and the trouble is %v, want %v", waited, got, wantTrouble)
			}
		}
		flood(linequeue.ErrStalled)
		close(d.hang)
		flood(syscall.ENOSPC)
		d.Lock()
		d.room = 1 << 30
		d.Unlock()
		flood(nil)
		log.Close()
		var written, lost int64
		for text := range bytes.Lines(d.text) {
			var line Line
			testkit.Check(t, json.Unmarshal(text, &line))
			lost += line.Lines
			if line.Query == query {
				written++
			}
		}
		if written+lost != sent || lost != log.LostLines() || lost == 0 {
			t.Errorf("of %d lines, %d are written, %d are said to be lost, and %d are counted", sent, written, lost, log.LostLines())
		}
	})
}

func TestARotatedFileIsOpenedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	log, err := Open(path)
	testkit.Check(t, err)
	defer log.Close()
	testkit.Check(t, os.Rename(path, path+".1"))
	log.Write(&Line{Event: SignIn})
	testkit.Eventually(t, "a line in a new file", func() bool {
		text, _ := os.ReadFile(path)
		return bytes.Contains(text, []byte(SignIn))
	})
}
