package host

import (
	"errors"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// takeReceipt runs statements, then the receipt's as an ordinary role, and then an ending, in one transaction.
func (s *site) takeReceipt(statements, ending string) string {
	s.t.Helper()
	conn := s.connect(s.owner)
	defer conn.Close(s.t.Context())
	receipt, err := lastRows(conn.Exec(s.t.Context(), "BEGIN; "+statements+"; SET LOCAL ROLE authenticated; "+client.ReceiptSQL))
	check(s.t, errors.Join(err, conn.Exec(s.t.Context(), ending).Close()))
	return receipt
}

func TestAReceiptTellsWhatBecameOfItsWrite(t *testing.T) {
	t.Parallel()
	s := newSite(t, "CREATE TABLE bulk (id int PRIMARY KEY, body text)")
	early := s.takeReceipt(beat, "COMMIT")
	s.start(1)
	pulse := s.view(pulseQuery)
	var waits sync.WaitGroup
	defer waits.Wait()
	expect := func(what, receipt string, want error) {
		waits.Go(func() {
			if err := pulse.client.WaitForWrite(bounded(t), receipt); !errors.Is(err, want) {
				t.Errorf("%s gave %v, want %v", what, err, want)
			}
		})
	}
	expect("a write from before the first copy", early, client.ErrUnknownWrite)
	for what, statements := range map[string]string{
		"a small write":                 beat,
		"no write":                      "SET LOCAL work_mem = '1MB'",
		"a write that is not published": "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1",
		"a write that is sent early":    "INSERT INTO bulk SELECT i, md5(i::text) FROM generate_series(1, 5000) i",
		"an asynchronous write":         "SET LOCAL synchronous_commit = off; " + beat,
	} {
		expect(what+", rolled back,", s.takeReceipt(statements, "ROLLBACK"), client.ErrLostWrite)
		if err := pulse.client.WaitForWrite(bounded(t), s.takeReceipt(statements, "COMMIT")); err != nil {
			t.Errorf("%s gave %v", what, err)
		}
		if got, want := render(pulse.subscription.Result().Rows), s.answer(pulseQuery); got != want {
			t.Errorf("after %s the result is %s, want %s", what, got, want)
		}
	}
	waits.Wait()

	resume := s.interrupt("down")
	expect("a write while the node was down", s.takeReceipt("", "COMMIT"), nil)
	resume()
	waits.Wait()

	// A new history may lack it, though its log is soon past any position.
	seen := s.takeReceipt(beat, "COMMIT")
	check(t, pulse.client.WaitForWrite(bounded(t), seen))
	s.stopNodes()
	eventually(t, "the slot is free", func() bool { return s.sql("SELECT count(*) FROM pg_replication_slots WHERE active") == "0" })
	pgtest.Exec(t, s.admin, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	expect("a write of an earlier history", seen, client.ErrUnknownWrite)
	s.startNodes()
}
