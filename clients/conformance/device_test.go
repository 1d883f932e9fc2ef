package conformance

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// These cases are for a library that has threads, and a store in a folder. Only Kotlin's driver takes their commands:
// block and unblock the listener at its next step, closeClient, signOut, write, beginWrite, answer, showWrites and showThreads.

// device is a store, and the node that its clients use.
type device struct {
	t      *testing.T
	node   *gt.Node
	folder string
}

func newDevice(t *testing.T) *device {
	t.Parallel()
	f := &findings{in: map[lsn.History]receipt.Finding{gt.History: committedAt(0x20)}}
	return &device{t, gt.Start(t, f.serve), newFolder(t)}
}

func newFolder(t *testing.T) string {
	folder, err := os.MkdirTemp("", "fanlight-device") //nolint:usetesting // t.TempDir fails the test if a client that closes is still saving.
	gt.Check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	return folder
}

// open starts a client on the store. With a token that it must ask for, and is not given, it stays offline.
func (d *device) open(start command) *subject {
	s := newSubject(d.t, driveKotlin)
	start.Do, start.URLs, start.Store = "start", []string{d.node.URL}, d.folder
	s.do(start)
	return s
}

func (d *device) signIn(more ...any) *subject {
	return d.open(command{Token: gt.Token(d.t, "ann", more...)})
}

// load gives a client a result for q at 0/10.
func (d *device) load(s *subject) (*gt.Session, uint32) {
	s.subscribe("q")
	session := d.node.Session()
	id := session.Answer(0x10, "first row")
	s.expect(steps, "0/10 q:reset[first row]")
	return session, id
}

// has reports whether any file of the store has a text.
func (d *device) has(text string) bool {
	files, _ := os.ReadDir(d.folder)
	for _, file := range files {
		if saved, _ := os.ReadFile(filepath.Join(d.folder, file.Name())); strings.Contains(string(saved), text) {
			return true
		}
	}
	return false
}

func (d *device) awaitRows(saved bool) {
	d.t.Helper()
	testkit.Eventually(d.t, fmt.Sprint("the rows are saved: ", saved), func() bool { return d.has("first row") == saved })
}

// write gives the write's id, which is also the name of its file.
func (s *subject) write(text string) string {
	s.do(command{Do: "write", Text: text})
	return gt.Receive(s.t, s.reports[reached])
}

func (s *subject) answers(c command, want string) bool {
	s.do(c)
	return gt.Receive(s.t, s.reports[shown]) == want
}

func (s *subject) awaitWrites(want string) {
	s.t.Helper()
	testkit.Eventually(s.t, "the writes are "+want, func() bool { return s.answers(command{Do: "showWrites"}, want) })
}

func TestANewQueryDoesNotTakeOverTheLastTenantsRows(t *testing.T) {
	d := newDevice(t)
	s := d.signIn("tenant", 1)
	session, _ := d.load(s)
	session.Busy.Store(true)
	s.do(command{Do: "close", SQL: "q"})
	s.do(command{Do: "setToken", Token: gt.Token(t, "ann", "tenant", 2)})
	s.subscribe("q")
	gt.Expect[delivery.Identity](session)
	s.awaitWrites("[] and 0 held") // The client has now done all that came before.
	s.shows("q", "loading 0/0 []")
}

func TestClosedQueriesMakeRoomForAnOpenOne(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	session, closed := d.load(s)
	s.do(command{Do: "close", SQL: "q"})
	s.subscribe("next")
	tooMany := sqlerr.New(sqlerr.ProgramLimitExceeded, "the user's queries take too much memory")
	session.Send(delivery.Step{Position: 0x10, Ends: []delivery.End{{ID: gt.Expect[delivery.Subscription](session).ID, Err: sqlerr.From(tooMany)}}})
	if gone := gt.Expect[gt.Unsubscribed](session); uint32(gone) != closed {
		t.Errorf("%d gave way, and not %d", gone, closed)
	}
	session.Answer(0x10, "b")
	s.expect(steps, "0/10 next:refused[]", "0/10 next:reset[b]")
}

func TestResultsAreMarkedWhileAListenerIsBusy(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	session, id := d.load(s)
	s.do(command{Do: "block"})
	s.show("q")
	session.Send(gt.Prepend(0x20, "b", id))
	s.expect(steps, "0/20 q:update[b first row]")
	keepFlushing(t, session, 0x20)
	testkit.Eventually(t, "a mark", func() bool { return strings.HasPrefix(s.show("q"), "stale") })
	s.do(command{Do: "unblock"})
	testkit.Eventually(t, "it is live again", func() bool { return strings.HasPrefix(s.show("q"), "live") })
}

func TestARevocationErasesTheSavedRows(t *testing.T) {
	d := newDevice(t)
	s := d.open(command{})
	s.giveTokens(gt.Token(t, "ann"))
	d.load(s)
	d.awaitRows(true)
	revoke(d.node, "ann")
	d.awaitRows(false)
}

func TestAClientThatGivesUpErasesTheRowsOfItsEarlierToken(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	d.load(s)
	d.awaitRows(true)
	s.do(command{Do: "setToken", Token: `{"error": "no session"}`})
	s.expect(steps, "failed 28000")
	d.awaitRows(false)
}

func TestAClosedClientDoesNotSaveAfterItsSuccessorsSignOut(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	session, id := d.load(s)
	d.awaitRows(true)
	s.do(command{Do: "block"})
	s.show("q")
	session.Send(gt.Prepend(0x20, "b", id))
	s.expect(steps, "0/20 q:update[b first row]")
	s.do(command{Do: "closeClient"})
	s.expect(reached, "closed")
	next := d.signIn()
	next.do(command{Do: "signOut"})
	next.expect(reached, "signed out")
	s.do(command{Do: "unblock"})
	testkit.Eventually(t, "the close", func() bool { return s.show("q") == "error 08003" })
	for range 10 { // Its last save is in the background.
		if time.Sleep(50 * time.Millisecond); d.has("first row") {
			t.Fatal("the rows are back")
		}
	}
}

func TestAWriteShowsUntilTheRowsHaveItAndIsKeptUntilTheSavedRowsDo(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	session, id := d.load(s)
	s.write("one note")
	s.write("another")
	session.Send(delivery.Step{Position: 0x18, Stale: []uint32{id}})
	stop := keepFlushing(t, session, 0x20)
	s.expect(asks, "write one note")
	s.do(command{Do: "answer", Receipt: aWrite.Receipt})
	s.expect(asks, "write another")
	if !s.answers(command{Do: "showWrites"}, "[one note, another] and 0 held") {
		t.Error("the write has left, though the rows stand still before it")
	}
	stop()
	session.Send(resetStep(0x30, id, delivery.ReasonSchema, "written row"))
	s.awaitWrites("[another] and 0 held")
	testkit.Eventually(t, "the next start would not send it", func() bool {
		copied := &device{t, d.node, t.TempDir()}
		if os.CopyFS(copied.folder, os.DirFS(d.folder)) != nil {
			return false // A file was being replaced.
		}
		next := copied.open(command{})
		defer next.do(command{Do: "closeClient"})
		next.do(command{Do: "disconnect"})
		next.do(command{Do: "setToken", Token: gt.Token(t, "ann")})
		return next.answers(command{Do: "showWrites"}, "[another] and 0 held")
	})
	if !d.has("written row") {
		t.Error("the store has neither the write nor rows with it")
	}
}

func TestAConfirmedWriteIsSentAgainInAnotherHistory(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	session, id := d.load(s)
	stop := keepFlushing(t, session, 0x20)
	s.write("lost")
	s.expect(asks, "write lost")
	s.do(command{Do: "answer", Receipt: aWrite.Receipt})
	s.awaitWrites("[] and 0 held")
	stop()
	testkit.Eventually(t, "a mark", func() bool { return strings.HasPrefix(s.show("q"), "stale") })
	s.write("later")
	failover := resetStep(0x18, id, delivery.ReasonHistory)
	failover.History = gt.History + 1
	session.Send(failover)
	s.expect(asks, "write lost")
}

func TestAConfirmedWriteIsSentAgainIfTheNextNodeLacksIt(t *testing.T) {
	first := newDevice(t)
	ann := command{Token: gt.Token(t, "ann"), Name: "notes"}
	s := first.open(ann)
	session, _ := first.load(s)
	keepFlushing(t, session, 0x20)
	file := s.write("lost")
	s.expect(asks, "write lost")
	s.do(command{Do: "answer", Receipt: aWrite.Receipt})
	lacking := &findings{in: map[lsn.History]receipt.Finding{gt.History: {Outcome: receipt.Absent}}}
	d := &device{t, gt.Start(t, lacking.serve), newFolder(t)}
	testkit.Eventually(t, "the confirmation is saved", func() bool {
		value, _ := os.ReadFile(filepath.Join(first.folder, file))
		gt.Check(t, os.WriteFile(filepath.Join(d.folder, file), value, 0o600))
		return d.has(aWrite.Receipt)
	})

	next := d.open(ann)
	next.write("later")
	keepFlushing(t, d.node.Session(), 0x20)
	next.expect(asks, "write lost")
	next.do(command{Do: "closeClient"})
	next.expect(reached, "closed")

	offline := d.open(command{Name: ann.Name})
	offline.do(command{Do: "disconnect"})
	offline.do(command{Do: "setToken", Token: ann.Token})
	offline.awaitWrites("[lost, later] and 0 held")
}

func TestAWriteThatWasUnderWayDoesNotAnswerForOneThatWasLost(t *testing.T) {
	t.Parallel()
	var failedOver atomic.Bool
	late := receipt.Receipt{ID: receipt.ID{2}, After: 0x8, UnixMillis: 1}
	d := &device{t, gt.Start(t, func(config *gateway.Config) {
		config.FindReceipt = func(r receipt.Receipt, _ lsn.History, _ lsn.Position) receipt.Finding {
			if failedOver.Load() && r.ID != late.ID {
				return receipt.Finding{Outcome: receipt.Absent}
			}
			return committedAt(0x20)
		}
	}), newFolder(t)}
	s := d.signIn()
	session := d.node.Session()
	keepFlushing(t, session, 0x20)
	s.write("lost")
	s.expect(asks, "write lost")
	s.do(command{Do: "answer", Receipt: aWrite.Receipt})
	s.write("late")
	s.expect(asks, "write late")

	failedOver.Store(true)
	session.Sink.Refuse(&delivery.Refusal{Message: "leaving", RetryAfter: time.Millisecond})
	session = d.node.Session()
	s.do(command{Do: "answer", Receipt: late.String()})
	s.awaitWrites("[late] and 0 held")
	keepFlushing(t, session, 0x20)
	s.expect(asks, "write lost")
	s.awaitWrites("[lost, late] and 0 held")
}

func TestTheNextClientHasTheLastWritesOfAClosedOne(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	var texts []string
	for i := range 30 {
		texts = append(texts, fmt.Sprint(i))
		s.do(command{Do: "beginWrite", Text: texts[i]})
	}
	s.do(command{Do: "closeClient"})
	s.expect(reached, "closed")
	d.signIn().awaitWrites("[" + strings.Join(texts, ", ") + "] and 0 held")
}

func TestNoOneWriteStopsTheOutbox(t *testing.T) {
	d := newDevice(t)
	first := d.signIn()
	unreadable, unchangeable := first.write("unreadable"), first.write("refused")
	first.write("last")
	first.do(command{Do: "closeClient"})
	first.expect(reached, "closed")
	gt.Check(t, os.Remove(filepath.Join(d.folder, unreadable)))
	gt.Check(t, os.Mkdir(filepath.Join(d.folder, unreadable), 0o700))
	gt.Check(t, os.Mkdir(filepath.Join(d.folder, unchangeable+".new"), 0o700))

	s := d.signIn()
	for _, outcome := range []string{"out of memory", "refused"} {
		s.expect(asks, "write refused")
		s.do(command{Do: "answer", Text: outcome})
	}
	s.expect(asks, "write last")
	s.awaitWrites("[refused refused, last] and 1 held")
}

func TestASignOutLeavesAnotherDatabasesWrites(t *testing.T) {
	d := newDevice(t)
	token := gt.Token(t, "ann")
	d.open(command{Token: token, Name: "work"}).write("for work")
	d.open(command{Token: token}).write("for the unnamed")
	club := d.open(command{Token: token, Name: "club"})
	club.write("for the club")
	club.awaitWrites("[for the club] and 1 held")
	club.do(command{Do: "signOut"})
	if club.expect(reached, "signed out"); !d.has("for work") || !d.has("for the unnamed") || d.has("for the club") {
		t.Error("the sign-out erased the wrong writes")
	}
}

func TestAWriteIsHeldInAnotherTenantHoweverThatClaimIsNamed(t *testing.T) {
	for path, underOtherEmail := range map[string]string{"app.org": "[a] and 0 held", "/app/org": "[a] and 0 held", "app.orgs": "[] and 1 held"} {
		t.Run(path, func(t *testing.T) {
			token := func(org int, email string) string {
				return gt.Token(t, "ann", "app", map[string]any{"org": org}, "email", email)
			}
			s := newDevice(t).open(command{Token: token(1, "a"), Text: path})
			s.write("a")
			s.do(command{Do: "setToken", Token: token(2, "a")})
			s.awaitWrites("[] and 1 held")
			s.do(command{Do: "setToken", Token: token(1, "b")})
			s.awaitWrites(underOtherEmail)
		})
	}
}

func TestALinkThatANodeClosesLeavesNoThread(t *testing.T) {
	d := newDevice(t)
	s := d.open(command{})
	s.giveTokens("bad", "worse", "worst")
	s.expect(steps, "failed 28000")
	testkit.Eventually(t, "no thread is left", func() bool { return s.answers(command{Do: "showThreads", Text: d.node.Address}, "0") })
}

// A value of the store is a format, a checksum and a body. A confirmed write's body ends in the time of that.
func TestAWriteThatWasConfirmedDaysAgoIsNotSentAgain(t *testing.T) {
	d := newDevice(t)
	s := d.signIn()
	session, _ := d.load(s)
	stop := keepFlushing(t, session, 0x20)
	file := filepath.Join(d.folder, s.write("old"))
	s.expect(asks, "write old")
	s.do(command{Do: "answer", Receipt: aWrite.Receipt})
	later := &device{t, d.node, newFolder(t)}
	testkit.Eventually(t, "the confirmation is saved", func() bool {
		value, _ := os.ReadFile(file)
		if len(value) == 0 || value[len(value)-1] == 0 {
			return false
		}
		_, sumBytes := binary.Uvarint(value[1:])
		_, sizeBytes := binary.Uvarint(value[1+sumBytes:])
		body := value[1+sumBytes+sizeBytes:]
		aged := binary.AppendVarint(nil, time.Now().Add(-48*time.Hour).UnixMilli())
		copy(body[len(body)-len(aged):], aged)
		sealed := binary.AppendUvarint(binary.AppendUvarint(value[:1:1], uint64(crc32.ChecksumIEEE(body))), uint64(len(body)))
		gt.Check(t, os.WriteFile(filepath.Join(later.folder, filepath.Base(file)), append(sealed, body...), 0o600))
		return true
	})
	stop()
	s.do(command{Do: "closeClient"})
	next := later.signIn()
	next.subscribe("q")
	session = d.node.Session()
	first := resetStep(0x10, gt.Expect[delivery.Subscription](session).ID, delivery.ReasonInitial)
	first.History = gt.History + 1
	session.Send(first)
	next.expect(steps, "0/10 q:reset[]")
	if !next.answers(command{Do: "showWrites"}, "[] and 0 held") {
		t.Error("the write is due again")
	}
}
