package node

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// playedStream is a stream of the queries p and q, whose engine the test plays.
type playedStream struct {
	t     *testing.T
	node  *gt.Node
	lines *bufio.Reader
	id    string
}

func newPlayedStream(t *testing.T) *playedStream {
	s, token := &playedStream{t: t}, gt.Token(t, "ann")
	s.node = gt.Start(t, func(config *gateway.Config) {
		config.HTTP = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := callUntil(time.Time{})
			c.config, c.queries = client.Config{URLs: []string{"ws://" + r.Host}, Token: token}, []client.Query{{SQL: "p", Tag: 0}, {SQL: "q", Tag: 1}}
			c.from, _ = parseEventID(r.Header.Get("Last-Event-ID"))
			grant, _ := config.Verifier.Verify(r.Context(), token)
			streamEdits(r.Context(), w, c, gateway.SealOf(r.Context(), grant.Identity, c.statements()))
		})
	})
	return s
}

// open has the engine act while the response's headers are held back.
func (s *playedStream) open(play func(*gt.Session)) *gt.Session {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, "http://"+s.node.Address, nil)
	gt.Check(s.t, err)
	request.Header.Set("Last-Event-ID", s.id)
	opened := make(chan *bufio.Reader, 1)
	go func() {
		if response, err := new(http.Transport).RoundTrip(request); err == nil {
			defer response.Body.Close()
			opened <- bufio.NewReader(response.Body)
			<-s.t.Context().Done()
		}
	}()
	session := s.node.Session()
	play(session)
	s.lines = gt.Receive(s.t, opened)
	return session
}

// expect reads up to the end of the next event that is not progress.
func (s *playedStream) expect(want string) {
	s.t.Helper()
	for data := ""; ; {
		line, err := s.lines.ReadString('\n')
		gt.Check(s.t, err)
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); {
		case field == "id":
			s.id = value
		case field == "data" && !strings.Contains(value, "fresh_until"):
			data = value
		case field == "" && data == want:
			return
		case field == "" && data != "":
			s.t.Fatalf("got  %s\nwant %s", data, want)
		}
	}
}

func TestAStaleResultStaysSoAcrossAResumeOfItsStream(t *testing.T) {
	const columns = `"columns":[{"name":"title","type":"text"}]`
	s := newPlayedStream(t)
	var p, q uint32
	s.open(func(session *gt.Session) {
		p = session.Answer(0x10, "a")
		session.Send(gt.Prepend(0x18, "b", p))
		session.Send(delivery.Step{Position: 0x19, Stale: []uint32{p}})
		q = session.Answer(0x1a, "x")
		session.Send(delivery.Step{Position: 0x1b, Resets: []delivery.Reset{{ID: p, Reason: delivery.ReasonCopy, Result: *gt.Result("b")}}})
		session.Send(delivery.Step{Position: 0x20, Stale: []uint32{p}})
	})
	// The first event waits until no result is stale, or it would bring a row that may since be forbidden.
	s.expect(`{"position":"0/1B","resets":[{"query":0,"reason":"copy",` + columns + `,"rows":[["b"]]},` +
		`{"query":1,"reason":"initial",` + columns + `,"rows":[["x"]]}]}`)
	s.expect(`{"position":"0/20","stale":[0]}`)

	held := []string{"x"}
	for _, title := range []string{"y", "z"} {
		at := 0x20 + 8*client.Position(len(held))
		s.open(func(session *gt.Session) {
			resume := session.Options.Resume
			if resume.Reset != "" || resume.Position != at-8 || !resume.Subscriptions[0].Stale || !resume.Subscriptions[1].Holds(gt.Result(held...)) {
				t.Fatalf("got %+v", resume)
			}
			p, q = resume.Subscriptions[0].ID, resume.Subscriptions[1].ID
			step := gt.Prepend(at, title, q)
			step.Stale = []uint32{p}
			session.Send(step)
		})
		s.expect(`{"position":"` + at.String() + `","edits":[[1,null,0,["` + title + `"]]],"stale":[0]}`)
		held = append([]string{title}, held...)
	}

	session := s.open(func(session *gt.Session) {
		session.Send(delivery.Step{Position: 0x40, Resets: []delivery.Reset{{ID: p, Reason: delivery.ReasonCopy, Result: *gt.Result()}}})
	})
	s.expect(`{"position":"0/40","resets":[{"query":0,"reason":"copy",` + columns + `,"rows":[]}]}`)
	session.Send(delivery.Step{Position: 0x48, Ends: []delivery.End{{ID: q, Err: &sqlerr.Error{Code: "55006", Message: "later"}, RetryAfter: time.Second}}})
	s.expect(`{"code":"55006","message":"later","query":1}`)
}

func TestARefusalForNowDoesNotBlameTheRequest(t *testing.T) {
	for retryAfter, want := range map[time.Duration]int{0: http.StatusBadRequest, time.Second: http.StatusServiceUnavailable} {
		response := httptest.NewRecorder()
		if writeFailure(response, &queryError{0, &client.Error{Code: "55006", RetryAfter: retryAfter}}); response.Code != want {
			t.Errorf("with %v to wait, the status is %d", retryAfter, response.Code)
		}
	}
}

func TestEachPositionThatACallerIsToldIsInItsLastID(t *testing.T) {
	s := newPlayedStream(t)
	session := s.open(func(session *gt.Session) {
		session.Answer(0x10, "a")
		session.Answer(0x10, "b")
	})
	var reached atomic.Uint64
	reached.Store(0x11)
	go func() {
		for wait.Sleep(t.Context(), 50*time.Millisecond) == nil {
			session.Sink.Flush(gt.History, client.Position(reached.Load()), 0)
		}
	}()
	for position := client.Position(0x11); position < 0x15; position++ {
		reached.Store(uint64(position))
		for told, line := false, ""; !told || line != "\n"; told = told || strings.Contains(line, `"`+position.String()+`"`) {
			var err error
			line, err = s.lines.ReadString('\n')
			gt.Check(t, err)
			if id, isID := strings.CutPrefix(strings.TrimSpace(line), "id: "); isID {
				s.id = id
			}
		}
		if id, err := parseEventID(s.id); err != nil || id.Position != position {
			t.Fatalf("at %s the last ID has %+v, %v", position, id, err)
		}
	}
}
