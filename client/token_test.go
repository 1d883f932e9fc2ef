package client_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// heldAnswer is a link with some delay: what follows the handshake is read only once release is closed.
type heldAnswer struct {
	net.Conn
	writes    atomic.Int32
	helloSent func()
	release   <-chan struct{}
}

func (c *heldAnswer) Write(p []byte) (int, error) {
	if c.writes.Add(1) == 2 {
		defer c.helloSent()
	}
	return c.Conn.Write(p)
}

func (c *heldAnswer) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.writes.Load() > 1 {
		<-c.release
	}
	return n, err
}

// A client that was given a good token does not give up because a node refuses the one before it.
func TestATokenThatIsSetWhileTheOldOneIsRefusedIsUsed(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	sent, release := make(chan struct{}), make(chan struct{})
	helloSent := sync.OnceFunc(func() { close(sent) })
	c := start(t, client.Config{
		Token: gt.Token(t, "ann", "exp", time.Now().Add(-time.Minute).Unix()),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &heldAnswer{Conn: conn, helloSent: helloSent, release: release}, nil
		},
	}, n)
	sub := c.subscribe("q")
	gt.Receive(t, sent)
	c.SetToken(gt.Token(t, "ann"))
	close(release)
	for deadline := time.Now().Add(time.Minute); n.Opened() == 0; time.Sleep(10 * time.Millisecond) {
		if result := sub.Result(); result.State == client.Failed || time.Now().After(deadline) {
			t.Fatalf("the client never signed in with its good token: %s, %v", result.State, result.Err)
		}
	}
}

// A token that was asked for before SetToken is older than that one, and must not replace it.
func TestALateRefreshDoesNotUndoSetToken(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	asked, answer := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	c := start(t, client.Config{
		Token: gt.Token(t, "ann", "exp", time.Now().Unix()+9),
		RefreshToken: func(context.Context) (string, error) {
			ask()
			<-answer
			return gt.Token(t, "ann"), nil
		},
	}, n)
	session := n.Session()
	gt.Receive(t, asked)
	c.SetToken(gt.Token(t, "bob"))
	if who := gt.Expect[delivery.Identity](session); !strings.Contains(who.Claims, "bob") {
		t.Fatalf("signed in as %s", who.Claims)
	}
	close(answer)
	time.Sleep(300 * time.Millisecond)
	c.subscribe("q")
	gt.Expect[delivery.Subscription](session) // It fails if the engine is first told that the user is ann again.
}

func TestABadTokenThatIsTakenBackBeforeItsRefusalDoesNotEndTheClient(t *testing.T) {
	t.Parallel()
	n, good := gt.Start(t), gt.Token(t, "ann")
	made, failed := make(chan struct{}), make(chan bool, 1)
	var c *client.Client
	// On the client's goroutine, both are set before it can read the refusal.
	takeBack := sync.OnceFunc(func() {
		<-made
		c.SetToken("bad")
		c.SetToken(good)
	})
	c, err := client.New(client.Config{URLs: []string{n.URL}, Token: good, OnEvent: func(e *client.Event) {
		switch e.Kind {
		case client.EventStep:
			takeBack()
		case client.EventFailed, client.EventDisconnected:
			select {
			case failed <- e.Kind == client.EventFailed:
			default:
			}
		}
	}})
	gt.Check(t, err)
	t.Cleanup(c.Close)
	c.Subscribe(client.Query{SQL: "q"})
	close(made)
	n.Session().Answer(10, "a")
	if gt.Receive(t, failed) {
		t.Error("the client gave up while it held a good token")
	}
}

func TestARefreshThatItsNodeNeverAnsweredIsAnExplicitReset(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{Token: gt.Token(t, "ann", "fva", 1)}, n)
	c.subscribe("q")
	session := n.Session()
	session.Answer(10, "a")
	gt.Receive(t, c.steps)
	session.Busy.Store(true)
	c.SetToken(gt.Token(t, "ann", "fva", 2))
	gt.Expect[delivery.Identity](session)
	session.Sink.Refuse(&delivery.Refusal{Message: "this node is stopping"})
	if reason := n.Session().Options.Resume.Reset; reason != delivery.ReasonClaims {
		t.Errorf("a cursor served other claims: the resume is due the reset %q", reason)
	}
}

func TestAHungRefreshHoldsUpNeitherSetTokenNorTheNextOne(t *testing.T) {
	for sets, within := range map[bool]time.Duration{true: time.Second, false: 25 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var asked, dialed atomic.Bool
			c, err := client.New(client.Config{
				URLs: []string{"ws://a"},
				RefreshToken: func(context.Context) (string, error) {
					if !asked.Swap(true) {
						<-t.Context().Done()
					}
					return "fetched", nil
				},
				Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
					dialed.Store(true)
					return neverAnswers(ctx)
				},
			})
			gt.Check(t, err)
			defer c.Close()
			if synctest.Wait(); sets {
				c.SetToken("given")
			}
			if time.Sleep(within); !dialed.Load() {
				t.Errorf("it had not dialled after %v", within)
			}
		})
	}
}
