package gateway_test

import (
	"cmp"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestCursors(t *testing.T) {
	t.Parallel()
	first, second := gt.Start(t), gt.Start(t)
	stranger := gt.Start(t, func(config *gateway.Config) { config.CursorSecret = "another cluster's" })
	rotated := gt.Start(t, func(config *gateway.Config) {
		config.CursorSecret, config.AlternateCursorSecret = "the next one", config.CursorSecret
	})
	p, session := signIn(t, first, gt.Token(t, "ann", "jti", "a"))
	query := protocol.Request{Kind: protocol.RequestSubscribe, ID: 1, SQL: "q", Params: protocol.Row{{Text: ""}}}
	p.send(query)
	session.Answer(100, "a")
	reset := p.expect(protocol.RecordStep).Items[0]

	type attempt struct {
		node          *gt.Node
		hello, resume protocol.Request
	}
	for name, test := range map[string]struct {
		change func(*attempt)
		want   delivery.Reason
	}{
		"where it began":    {func(*attempt) {}, ""},
		"later":             {func(a *attempt) { a.hello.Position = 5000 }, ""},
		"refreshed token":   {func(a *attempt) { a.hello.Token = gt.Token(t, "ann", "jti", "b", "iat", 5) }, ""},
		"before it began":   {func(a *attempt) { a.hello.Position = 99 }, delivery.ReasonMismatch},
		"backdated":         {func(a *attempt) { a.hello.Position, a.resume.Cursor = 50, "\x32"+reset.Cursor[1:] }, delivery.ReasonMismatch},
		"another user":      {func(a *attempt) { a.hello.Token = gt.Token(t, "bob") }, delivery.ReasonClaims},
		"another role":      {func(a *attempt) { a.hello.Token = gt.Token(t, "ann", "role", "anon") }, delivery.ReasonClaims},
		"one more claim":    {func(a *attempt) { a.hello.Token = gt.Token(t, "ann", "admin", true) }, delivery.ReasonClaims},
		"another query":     {func(a *attempt) { a.resume.SQL = "r" }, delivery.ReasonMismatch},
		"a NULL parameter":  {func(a *attempt) { a.resume.Params = protocol.Row{{Null: true}} }, delivery.ReasonMismatch},
		"another history":   {func(a *attempt) { a.hello.History++ }, delivery.ReasonMismatch},
		"another cluster":   {func(a *attempt) { a.node = stranger }, delivery.ReasonMismatch},
		"a replaced secret": {func(a *attempt) { a.node = rotated }, ""},
		"no cursor":         {func(a *attempt) { a.resume.Cursor = "" }, delivery.ReasonMismatch},
	} {
		t.Run(name, func(t *testing.T) {
			a := attempt{second, protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 100, Resumes: 1}, query}
			a.resume.Kind, a.resume.Cursor, a.resume.Hash = protocol.RequestResume, reset.Cursor, protocol.Hash(reset.Columns, reset.Rows)
			test.change(&a)
			p := dial(t, a.node, nil)
			p.send(a.hello)
			p.send(a.resume)
			resume := a.node.Session().Options.Resume
			if resume.Reset != test.want || resume.Position != a.hello.Position || resume.History != a.hello.History {
				t.Errorf("got %+v, want the reason %q", resume, test.want)
			}
			if holds := resume.Subscriptions[0].Holds; !holds(gt.Result("a")) || holds(gt.Result("b")) || holds(gt.Result()) {
				t.Error("the hash does not tell results apart")
			}
		})
	}
}

func TestACursorOfANamedQueryOutlivesItsSpelling(t *testing.T) {
	t.Parallel()
	listing := func(sql, canonical string) *gt.Node {
		return gt.Start(t, func(config *gateway.Config) {
			config.Allow = func(string, string) (gateway.Permit, error) {
				return gateway.Permit{SQL: sql, Canonical: canonical}, nil
			}
		})
	}
	for _, signed := range []string{"q", ""} { // Before 0.3.0, a node signed the spelling.
		p, session := signIn(t, listing("Q", signed), gt.Token(t, "ann"))
		p.subscribe(1, "@jobs")
		session.Answer(100, "a")
		cursor := p.expect(protocol.RecordStep).Items[0].Cursor
		for node, want := range map[*gt.Node]delivery.Reason{listing(cmp.Or(signed, "Q"), "q"): "", listing("R", "r"): delivery.ReasonMismatch} {
			p := dial(t, node, nil)
			p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 100, Resumes: 1})
			p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "@jobs", Cursor: cursor})
			if got := node.Session().Options.Resume.Reset; got != want {
				t.Errorf("signed as %q: got the reason %q, want %q", signed, got, want)
			}
		}
	}
}

func TestACursorSaysThatItsResultIsStale(t *testing.T) {
	t.Parallel()
	node := gt.Start(t)
	p, session := signIn(t, node, gt.Token(t, "ann"))
	p.subscribe(1, "q")
	session.Answer(100, "a")
	live := p.expect(protocol.RecordStep).Items[0].Cursor
	session.Send(delivery.Step{Position: 200, Stale: []uint32{1}})
	p.expect(protocol.RecordStep)
	stale := p.expect(protocol.RecordCursor).Cursor
	for _, test := range []struct {
		cursor string
		from   lsn.Position
		reason delivery.Reason
	}{{live, 200, ""}, {stale, 200, ""}, {stale, 199, delivery.ReasonMismatch}} {
		p := dial(t, node, nil)
		p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: test.from, Resumes: 1})
		p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q", Cursor: test.cursor})
		if resume := node.Session().Options.Resume; resume.Reset != test.reason || resume.Subscriptions[0].Stale != (test.cursor == stale) {
			t.Errorf("from %v with the cursor %q: got %+v", test.from, test.cursor, resume)
		}
	}
}

func TestARenewedCursorOutlivesItsSecretAndAllowsNoMore(t *testing.T) {
	t.Parallel()
	const next = "the next one"
	during := gt.Start(t, func(config *gateway.Config) {
		config.CursorSecret, config.AlternateCursorSecret = next, config.CursorSecret
	})
	after := gt.Start(t, func(config *gateway.Config) { config.CursorSecret = next })
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann", "jti", "a"))
	p.subscribe(1, "q")
	session.Answer(100, "a")
	old := p.expect(protocol.RecordStep).Items[0].Cursor
	resume := func(n *gt.Node, cursor string, from lsn.Position) *delivery.Resume {
		p = dial(t, n, nil)
		p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann", "jti", "b"), History: gt.History, Position: from, Resumes: 1})
		p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q", Cursor: cursor})
		return n.Session().Options.Resume
	}

	resume(during, "\x32"+old[1:], 50)
	p.send(protocol.Request{Kind: protocol.RequestPing})
	p.expect(protocol.RecordPong) // No cursor comes first for one that was backdated.

	resume(during, old, 200)
	renewed := p.expect(protocol.RecordCursor).Cursor
	if got := resume(after, renewed, 100); got.Reset != "" || !got.Subscriptions[0].NewToken {
		t.Errorf("the renewed cursor gave %+v", got)
	}
	if resume(after, renewed, 99).Reset == "" || resume(after, old, 100).Reset == "" {
		t.Error("a cursor held before its position, or without its secret")
	}
}

func TestOneBadCursorSpoilsTheResume(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	p, session := signIn(t, n, gt.Token(t, "ann"))
	p.subscribe(1, "q")
	session.Answer(100)
	cursor := p.expect(protocol.RecordStep).Items[0].Cursor

	p = dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 100, Resumes: 3})
	for i, sql := range []string{"q", "smuggled", "q"} {
		p.send(protocol.Request{Kind: protocol.RequestResume, ID: uint32(i + 1), SQL: sql, Cursor: cursor})
	}
	if resume := n.Session().Options.Resume; resume.Reset != delivery.ReasonMismatch {
		t.Errorf("got %+v, want a reset", resume)
	}
}

func TestNewClaimsEarnNoCursorFromAReplay(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	resume := func(token, cursor string) (*peer, *gt.Session) {
		p := dial(t, n, nil)
		p.send(protocol.Request{Kind: protocol.RequestHello, Token: token, History: gt.History, Position: 100, Resumes: 1})
		p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q", Cursor: cursor})
		return p, n.Session()
	}
	before, after := gt.Token(t, "ann"), gt.Token(t, "ann", "admin", true)
	p, session := resume(before, "")
	session.Busy.Store(true)
	p.send(protocol.Request{Kind: protocol.RequestRefresh, Token: after})
	gt.Expect[delivery.Identity](session)

	for _, test := range []struct {
		reason    delivery.Reason
		refreshes int
		good, bad string
	}{
		{delivery.ReasonSchema, 0, before, after}, {delivery.ReasonInitial, 0, before, after},
		{delivery.ReasonClaims, 1, after, before}, {delivery.ReasonSchema, 0, after, before},
	} {
		session.Send(delivery.Step{Position: 100, Refreshes: test.refreshes, Resets: []delivery.Reset{{ID: 1, Reason: test.reason, Result: *gt.Result()}}})
		cursor := p.expect(protocol.RecordStep).Items[0].Cursor
		for token, want := range map[string]delivery.Reason{test.good: "", test.bad: delivery.ReasonClaims} {
			if _, resumed := resume(token, cursor); resumed.Options.Resume.Reset != want {
				t.Errorf("%v after a %s reset: got the reason %q, want %q", resumed.Who, test.reason, resumed.Options.Resume.Reset, want)
			}
		}
	}
}
