package source

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Copies of less than gaugedBytes in all end too soon to be worth a line.
const gaugedBytes = 64 << 20

// copyGauge follows how far the copies of tables have come. Its methods may be called concurrently.
type copyGauge struct {
	mu     sync.Mutex
	tables map[catalog.TableID]*gauged
	// movedBytes have been copied since began, and endedBytes is the size of the tables that have left meanwhile.
	began                  time.Time
	movedBytes, endedBytes int64
}

// gauged has a table's size in the database, and the part of it that has been copied.
type gauged struct{ bytes, doneBytes int64 }

// expect takes the tables that are to be copied.
func (g *copyGauge) expect(ids []catalog.TableID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	before := g.tables
	g.tables = make(map[catalog.TableID]*gauged, len(ids))
	for _, id := range ids {
		g.tables[id] = cmp.Or(before[id], new(gauged))
		delete(before, id)
	}
	for _, ended := range before {
		g.endedBytes, g.movedBytes = g.endedBytes+ended.bytes, g.movedBytes+ended.bytes-ended.doneBytes
	}
	if len(ids) == 0 {
		g.began, g.movedBytes, g.endedBytes = time.Time{}, 0, 0
	}
}

// weigh takes a table's size, at the start of an attempt.
func (g *copyGauge) weigh(table *catalog.Table, bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.tables[table.ID]; t != nil {
		t.bytes, t.doneBytes = bytes, 0
		if table.CopyProgress != nil {
			t.doneBytes = t.share(table.CopyProgress.Done, table.CopyProgress.Pages)
		}
		if g.began.IsZero() {
			g.began = time.Now()
		}
	}
}

func (t *gauged) share(part, whole int64) int64 {
	return int64(float64(t.bytes) * float64(min(part, whole)) / float64(max(whole, 1)))
}

// advance notes that a part of a table has been copied. The whole is 0 if it is not known.
func (g *copyGauge) advance(id catalog.TableID, part, whole int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.tables[id]; t != nil {
		done := t.share(part, whole)
		g.movedBytes, t.doneBytes = g.movedBytes+max(done-t.doneBytes, 0), done
	}
}

// left gives the bytes of a table that are yet to be copied, or 0 if it has not been weighed.
func (g *copyGauge) left(id catalog.TableID) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.tables[id]; t != nil {
		return t.bytes - t.doneBytes
	}
	return 0
}

// report gives a sentence for operators, once the copies have lasted.
func (g *copyGauge) report(now time.Time) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	total, left := g.endedBytes, int64(0)
	for _, t := range g.tables {
		total, left = total+t.bytes, left+t.bytes-t.doneBytes
	}
	took := now.Sub(g.began)
	if total < gaugedBytes || took < explainAfter {
		return nil
	}
	sentence := fmt.Sprintf("Results wait for the copy of their tables: %d%% of %.1f GiB is done", min(100*(total-left)/total, 99), float64(total)/(1<<30))
	if g.movedBytes > 0 && left > 0 {
		sentence += ", with about " + roughly(took.Seconds()*float64(left)/float64(g.movedBytes)) + " left"
	}
	return []string{sentence + "."}
}

func roughly(seconds float64) string {
	switch {
	case seconds < 100:
		return fmt.Sprintf("%.0f s", math.Ceil(seconds))
	case seconds < 100*60:
		return fmt.Sprintf("%.0f minutes", seconds/60)
	}
	return fmt.Sprintf("%.1f hours", seconds/3600)
}
