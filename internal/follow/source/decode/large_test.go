package decode

import (
	"runtime"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/large"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// It is needed as a message, as a row, and before and after compression. Only the first two are kept.
func TestAHugeValueIsCopiedNoMoreThanNeeded(t *testing.T) {
	title := strings.Repeat("x", large.Bytes)
	messages := block(7, 1, describe(jobsID, "public", "jobs", "id", "title", "twice"), changeOf('I', jobsID, tuple('N', "1", title, null)))
	d := NewDecoder(10, testCatalog(), func(*entry.Part) {})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var c *Commit
	for _, message := range append(messages, streamCommit(7, 20)) {
		var err error
		if c, err = d.Feed(message); err != nil {
			t.Fatal(err)
		}
	}
	runtime.ReadMemStats(&after)
	if copies := (after.TotalAlloc - before.TotalAlloc) / large.Bytes; copies > 4 {
		t.Errorf("it was copied %d times", copies)
	}
	if ops, err := (&entry.Part{Bytes: c.Parts[0].Bytes}).Ops(); err != nil || ops[0].New != job(1, value.Text(title)) || c.Ops[0] != ops[0] {
		t.Errorf("the row has changed: %v", err)
	}
}
