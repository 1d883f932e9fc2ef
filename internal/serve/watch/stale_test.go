package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// A slow machine only makes the step later, so the mark is due on any.
func TestASlowReaderGetsTheMarkBeforeALateStep(t *testing.T) {
	t.Parallel()
	n, out := gt.Start(t), make(lines)
	go func() {
		_ = Run(t.Context(), client.Config{URLs: []string{n.URL}, Token: gt.Token(t, "ann")}, client.Query{SQL: "q"}, NewJSON(out))
	}()
	session := n.Session()
	id := session.Answer(0x10)
	for _, position := range []lsn.Position{0x20, 0x30, 0x40} {
		session.Sink.Step(new(gt.Prepend(position, "a", id)))
	}
	session.Sink.Flush(gt.History, 0x40, 0)
	for marked := false; ; {
		switch line := gt.Receive(t, out); {
		case strings.Contains(line, `"stale"`), strings.Contains(line, `"live"`):
			marked = strings.Contains(line, `"stale"`)
		case strings.Contains(line, `"update","position":"0/20"`):
			time.Sleep(protocol.StaleAfter + 100*time.Millisecond) // The next line is being written meanwhile.
		case strings.Contains(line, `"update","position":"0/40"`):
			if !marked {
				t.Error("a step that was over 2 s late came with no mark")
			}
			return
		}
	}
}

func TestTheMarkComesBeforeAFirstResultThatIsStale(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	out, _ := start(t.Context(), n.URL, gt.Token(t, "ann"))
	session := n.Session()
	session.Sink.Flush(gt.History, 0x10, 0)
	n.Behind.Store(true)
	time.Sleep(protocol.StaleAfter + 100*time.Millisecond)
	session.Answer(0x20)
	out.expect(t, `{"event":"stale","position":"0/20"}`)
	out.expect(t, `{"event":"reset","position":"0/20","reason":"initial","columns":["title"],"rows":[]}`)
}
