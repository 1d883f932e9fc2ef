package decode

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestRecyclingChangesNoRowAndNoOtherCommit(t *testing.T) {
	var held []*Commit
	var got, want []entry.Op
	release := func(n int) {
		for _, c := range held[:n] {
			if err := c.Resolve(testCatalog()); err != nil { // That reads its messages again.
				t.Fatal(err)
			}
			got = append(got, c.Ops...)
			c.Recycle()
		}
		held = held[n:]
	}
	for i := range 500 {
		var messages [][]byte
		for range 1 + i%4 {
			id := strconv.Itoa(len(want))
			title := strings.Repeat(id, i%101)
			messages = append(messages, changeOf('I', jobsID, tuple('N', id, title, null)))
			want = append(want, entry.Op{Kind: entry.Insert, Table: jobsID, New: job(int64(len(want)), value.Text(title))})
		}
		c, err := decodeCommit(messages...)
		if err != nil {
			t.Fatal(err)
		}
		if c.Reader != 0 || c.SentFrom != 0 {
			t.Fatalf("commit %d has fields of an earlier one", i)
		}
		c.Reader, c.SentFrom = 1, 1
		held = append(held, c)
		release(max(len(held)-i%7, 0))
	}
	release(len(held))
	if !slices.Equal(got, want) {
		t.Error("the ops differ from those that were sent")
	}
}

func TestRecyclingSparesOpsThatAPartKeeps(t *testing.T) {
	c, err := decodeCommit(changeOf('I', jobsID, tuple('N', "1", "a", null)))
	if err != nil {
		t.Fatal(err)
	}
	c.Ops[0].New = job(1, value.Text(strings.Repeat("a", entry.PartBytes)))
	want, parts := slices.Clone(c.Ops), entry.Split(c.Ops)
	c.Recycle()
	if got, err := entry.Join(parts); err != nil || !slices.Equal(got, want) {
		t.Errorf("the parts give other ops, or the error %v", err)
	}
}
