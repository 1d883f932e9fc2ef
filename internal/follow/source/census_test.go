package source

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// On a stream that is this busy, most commits pass by the fence's census.
func TestTheCatalogIsRightOrDoubtedAtEveryCommitOfABusyStream(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	first := h.catalog()
	var entries []*entry.Entry
	h.observe = func(e *entry.Entry) { entries = append(entries, e) }
	pgtest.Exec(t, h.ownerURL, "INSERT INTO notes VALUES (0)")
	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	conn := pgtest.Connect(t, h.ownerURL)
	writer.Go(func() {
		for writing.Err() == nil {
			_, err := conn.Exec(t.Context(), "DO $$ BEGIN FOR i IN 1..8 LOOP UPDATE notes SET id = 0; COMMIT; END LOOP; PERFORM pg_sleep(0.001); END $$")
			if err != nil {
				t.Error(err)
				return
			}
		}
	})
	const steps = 40
	h.extend(steps, func() {
		time.Sleep(40 * time.Millisecond)
		h.catchUp()
		time.Sleep(20 * time.Millisecond)
	})
	stop()
	writer.Wait()
	h.verify()
	if found, sure := h.judge(first, entries); found != steps || sure < steps*5/3 {
		t.Errorf("%d of %d steps were found, and %d of %d answers were not in doubt", found, steps, sure, steps*5)
	}
}
