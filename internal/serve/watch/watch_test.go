package watch

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- strings.TrimSuffix(string(p), "\n")
	return len(p), nil
}

func (l lines) expect(t *testing.T, want string) {
	t.Helper()
	if got := gt.Receive(t, l); got != want {
		t.Fatalf("got  %s\nwant %s", got, want)
	}
}

func start(ctx context.Context, url, token string) (lines, chan error) {
	out, done := make(lines, 100), make(chan error, 1)
	go func() {
		done <- Run(ctx, client.Config{URLs: []string{url}, Token: token}, client.Query{SQL: "q"}, NewJSON(out))
	}()
	return out, done
}

func TestJSONLines(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	out, done := start(t.Context(), n.URL, gt.Token(t, "ann"))
	session := n.Session()
	session.Sink.Flush(gt.History, 0x10, 0)
	id := session.Answer(0x20)
	out.expect(t, `{"event":"reset","position":"0/20","reason":"initial","columns":["title"],"rows":[]}`)
	session.Send(gt.Prepend(0x30, "<a>\n", id))
	out.expect(t, `{"event":"update","position":"0/30","rows":[["<a>\n"]]}`)
	merged := gt.Prepend(0x40, "", id)
	merged.First, merged.Updates[0].Edits[0].New = 0x38, value.NullRow(2)
	session.Send(merged)
	out.expect(t, `{"event":"update","position":"0/40","first":"0/38","rows":[[null],["<a>\n"]]}`)
	session.Sink.Flush(gt.History, 0x50, 0)
	out.expect(t, `{"event":"progress","position":"0/50"}`)
	out.expect(t, `{"event":"stale","position":"0/50"}`)
	session.Sink.Flush(gt.History, 0x50, 0)
	out.expect(t, `{"event":"live","position":"0/50"}`)

	session.Send(delivery.Step{Position: 0x60, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "53000"}, RetryAfter: time.Millisecond}}})
	out.expect(t, `{"event":"stale","position":"0/60"}`)
	id = session.Answer(0x70)
	out.expect(t, `{"event":"reset","position":"0/70","reason":"initial","columns":["title"],"rows":[]}`)
	out.expect(t, `{"event":"live","position":"0/70"}`)

	session.Send(delivery.Step{Position: 0x72, Stale: []uint32{id}})
	out.expect(t, `{"event":"stale","position":"0/70"}`)
	session.Sink.Flush(gt.History, 0x74, 0)
	session.Send(delivery.Step{Position: 0x76, Resets: []delivery.Reset{{ID: id, Reason: delivery.ReasonCopy, Result: *gt.Result("b")}}})
	out.expect(t, `{"event":"reset","position":"0/76","reason":"copy","columns":["title"],"rows":[["b"]]}`)
	out.expect(t, `{"event":"live","position":"0/76"}`)

	session.Send(delivery.Step{Position: 0x80, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "42501", Message: "denied \x1b[2J"}}}})
	out.expect(t, `{"event":"error","code":"42501","message":"denied \u001b[2J"}`)
	if err := gt.Receive(t, done); err == nil || strings.Contains(err.Error(), "\x1b") || len(out) > 0 {
		t.Errorf("ended with %q, and %d more lines", err, len(out))
	}
}

func TestErrorsBeforeAnyResult(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	for name, test := range map[string]struct{ url, token, code string }{
		"bad token":   {n.URL, "x", "28000"},
		"empty token": {n.URL, "", "28000"},
		"bad URL":     {"http://" + n.Address, "x", "08001"},
		"no node":     {serve(t, func(net.Conn) {}), "x", "08001"},
	} {
		out, done := start(t.Context(), test.url, test.token)
		if line := gt.Receive(t, out); !strings.HasPrefix(line, `{"event":"error","code":"`+test.code) || gt.Receive(t, done) == nil {
			t.Errorf("%s: got %s", name, line)
		}
	}
}

// serve gives the URL of a server that hangs up once handle returns.
func serve(t *testing.T, handle func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	gt.Check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { handle(conn); conn.Close() }()
		}
	}()
	return "ws://" + listener.Addr().String()
}

func TestASlowNodeIsAwaitedBesideADeadOne(t *testing.T) {
	t.Parallel()
	urls := []string{serve(t, func(net.Conn) {}), serve(t, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })}
	ctx, cancel := context.WithTimeout(t.Context(), 3*connectLimit)
	defer cancel()
	gt.Check(t, Run(ctx, client.Config{URLs: urls, Token: "x"}, client.Query{SQL: "q"}, NewJSON(io.Discard)))
}

func TestANodeThatAnswersAndNeverServesIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				if _, err := ws.Upgrade(far); err == nil {
					go func() { _, _ = io.Copy(io.Discard, far) }()
					_ = protocol.WriteBatch(far, protocol.AppendPong(make([]byte, protocol.Headroom), time.Hour, 0))
				}
			}()
			return near, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 6*connectLimit)
		defer cancel()
		gt.Check(t, Run(ctx, client.Config{URLs: []string{"ws://a"}, Token: "x", Dial: dial}, client.Query{SQL: "q"}, NewJSON(io.Discard)))
		time.Sleep(time.Minute)
	})
}

func TestInterruptIsNoError(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	ctx, interrupt := context.WithCancel(t.Context())
	_, done := start(ctx, n.URL, gt.Token(t, "ann"))
	n.Session()
	interrupt()
	gt.Check(t, gt.Receive(t, done))
}

var hostile = &Event{
	Kind: kindReset, Position: 1, Columns: []client.Column{{Name: "\x1b]0;x\a"}, {Name: "note"}},
	Rows: []client.Row{{client.Text("日本"), client.Null}, {client.Text("\r\n\u009b"), client.Text("\u202eit's")}},
}

func TestTablesKeepTextAsText(t *testing.T) {
	var out strings.Builder
	gt.Check(t, NewTables(&out).Show(hostile))
	want := `\x1b]0;x\a │ note
───────────┼───────────
日本       │ ∅
\r\n\u009b │ \u202eit's
(2 rows at 0/1)

`
	if out.String() != want {
		t.Errorf("got\n%s", out.String())
	}
}

func TestScreenFitsTheTerminal(t *testing.T) {
	var out strings.Builder
	view := NewScreen(&out, func() (int, int, error) { return 22, 5, nil })
	gt.Check(t, view.Show(hostile))
	out.Reset()
	gt.Check(t, view.Show(&Event{Kind: kindStale, Position: 2}))
	want := `\x1b]0;x\a │ note
───────────┼─────
日本       │ ∅
STALE at 0/2, 2 rows …
`
	if got := strings.NewReplacer(cursorHome, "", eraseLine, "", eraseBelow, "").Replace(out.String()); got != want {
		t.Errorf("got\n%s", got)
	}
}
