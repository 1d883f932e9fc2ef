package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheHistoryIsKeptWhenReplacedRowsPassTheirBound(t *testing.T) {
	s := documentStore(t, 1, Options{Retain: time.Hour, MaxPastBytes: 1 << 20})
	first := commitOps(t, s, insert(document(1, 0, value.Null))).Position
	for n := range 200 {
		commitOps(t, s, update(document(1, n, value.Text(strings.Repeat(fmt.Sprint(n%10), 10<<10)))))
	}
	var wrong error
	if s.Oldest() > first {
		wrong = fmt.Errorf("a client cannot resume before %s, though %s is within the history", s.Oldest(), first)
	}
	testkit.KnownBug(t, "cluster-4", wrong)
}

// Commits are applied in order, so all later ones wait too, and a node falls behind once such reads fill its time.
func TestACommitToAColdRowDoesNotWaitForTheDisk(t *testing.T) {
	s, saved := coldJobs(t, 2000, 64<<10)
	var wrong error
	before := s.Head()
	s.UseImage(&slowImage{Image: saved, afterGet: func() {
		if s.Head() == before {
			wrong = fmt.Errorf("the tables stay at %v until the disk has answered", before)
		}
	}})
	commit(t, s, entry.Op{Kind: entry.Delete, Table: jobs, Old: job(1, "", 0)})
	testkit.KnownBug(t, "known-45", wrong)
}
