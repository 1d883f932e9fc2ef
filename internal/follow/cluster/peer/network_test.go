package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var payload = bytes.Repeat([]byte("row "), pieceBytes)

// endpoint serves the payload twice, and then fails if it was asked for a log.
type endpoint struct {
	*Network
	address  string
	statuses chan member.Status
	gone     chan string
}

func offer[T any](c chan T, item T) {
	select {
	case c <- item:
	default:
	}
}

func (e *endpoint) Receive(status member.Status) { offer(e.statuses, status) }

func (e *endpoint) Gone(address string) { offer(e.gone, address) }

func (e *endpoint) Serve(_ context.Context, request Request, sender *Sender) error {
	err := errors.Join(sender.Frame(payload[:3], payload[3:]), sender.Frame(payload, nil), sender.Flush())
	if request.Kind == Log {
		return errors.New("the disk failed")
	}
	return err
}

func listen(t *testing.T, secret string) *endpoint { return listenWith(t, secret, "") }

func listenWith(t *testing.T, secret, alternate string, changes ...func(*tls.Config)) *endpoint {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	e := &endpoint{address: listener.Addr().String(), statuses: make(chan member.Status, 1), gone: make(chan string, 1)}
	if e.Network, err = New(listener, secret, alternate, e, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	for _, change := range changes {
		change(e.tls)
	}
	e.Start()
	t.Cleanup(e.Close)
	return e
}

func TestOnlyAWholeAnswerEndsCleanly(t *testing.T) {
	e := listen(t, "secret")
	for kind, want := range map[Kind]error{Checkpoint: nil, Log: io.ErrUnexpectedEOF} {
		received := 0
		receiver, err := e.Open(t.Context(), e.address, Request{Kind: kind}, func(bytes int) { received += bytes })
		if err != nil {
			t.Fatal(err)
		}
		if frame, err := receiver.Frame(); err != nil || !bytes.Equal(frame, payload) {
			t.Fatalf("got %d bytes and %v", len(frame), err)
		}
		if rest, err := io.ReadAll(receiver); !errors.Is(err, want) || !bytes.Equal(rest, payload) || received != 2*len(payload) {
			t.Errorf("got %d bytes, progress of %d, and %v", len(rest), received, err)
		}
	}
}

func TestAnExpectedLogNeedsNoNewConnection(t *testing.T) {
	a, b := listen(t, "secret"), listen(t, "secret")
	a.Send(b.address, member.Status{})
	<-b.statuses
	testkit.Eventually(t, "a spare connection", func() bool {
		a.Expect(b.address)
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.links[b.address].spare != nil
	})
	b.listener.Close()
	receiver, err := a.Open(t.Context(), b.address, Request{Kind: Log}, func(int) {})
	if err != nil {
		t.Fatal(err)
	}
	if frame, err := receiver.Frame(); err != nil || !bytes.Equal(frame, payload) {
		t.Fatalf("got %d bytes and %v", len(frame), err)
	}
	if a.takeSpare(t.Context(), b.address) != nil {
		t.Error("the connection is given out twice")
	}
}

func TestADeadPeerIsNoticed(t *testing.T) {
	a, b := listen(t, "secret"), listen(t, "secret")
	a.Send(b.address, member.Status{From: "a"})
	if status := <-b.statuses; status.From != "a" {
		t.Fatalf("got %+v", status)
	}
	b.Close()
	for {
		select {
		case address := <-a.gone:
			if address != b.address {
				t.Fatalf("%s is said to be gone", address)
			}
			return
		case <-time.After(100 * time.Millisecond):
			a.Send(b.address, member.Status{})
		}
	}
}

func TestStrangersGetNothing(t *testing.T) {
	server := listen(t, "secret")
	for name, change := range map[string]func(*tls.Config){
		"another secret": func(c *tls.Config) { *c = *listen(t, "guess").tls.Clone() },
		"another secret, trusting anyone": func(c *tls.Config) {
			c.Certificates, c.InsecureSkipVerify = listen(t, "guess").tls.Certificates, true
		},
		"no certificate":  func(c *tls.Config) { c.Certificates = nil },
		"another version": func(c *tls.Config) { c.NextProtos = []string{"fanlight-peer/2"} },
	} {
		client := listen(t, "secret")
		client.tls = client.tls.Clone()
		change(client.tls)
		receiver, err := client.Open(t.Context(), server.address, Request{Kind: Checkpoint}, func(int) {})
		if err == nil {
			_, err = receiver.Frame()
		}
		if err == nil {
			t.Errorf("%s: got data", name)
		}
	}
}

func TestNodesAtNeighbouringStepsOfARotationTalk(t *testing.T) {
	steps := []*endpoint{listen(t, "old"), listenWith(t, "old", "new"), listenWith(t, "new", "old"), listen(t, "new")}
	for i, client := range steps {
		for j, server := range steps {
			receiver, err := client.Open(t.Context(), server.address, Request{Kind: Checkpoint}, func(int) {})
			if err == nil {
				_, err = receiver.Frame()
			}
			if neighbours := max(i-j, j-i) <= 1; neighbours != (err == nil) {
				t.Errorf("from step %d to step %d: %v", i, j, err)
			}
		}
	}
}

func TestIdleStrangersAreClosedAndKeepNoPeerOut(t *testing.T) {
	e := listen(t, "secret")
	e.lobby.mu.Lock()
	e.lobby.room = minLobby
	e.lobby.mu.Unlock()
	var idle []net.Conn
	for range 3 * minLobby {
		socket, err := net.Dial("tcp", e.address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		idle = append(idle, socket)
	}
	for i, socket := range idle[:2*minLobby] {
		_ = socket.SetDeadline(time.Now().Add(handshakeTimeout / 2))
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
	receiver, err := e.Open(t.Context(), e.address, Request{Kind: Checkpoint}, func(int) {})
	if err == nil {
		_, err = receiver.Frame()
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAPeerOfTheFormerProtocolIsHeardAndHears(t *testing.T) {
	// A status of that protocol has no Hurry.
	type formerStatus struct {
		From  string
		Stamp time.Duration
	}
	current, former := listen(t, "secret"), listenWith(t, "secret", "", func(c *tls.Config) { c.NextProtos = []string{formerProtocol} })
	_, encoder, err := former.dial(t.Context(), current.address, Request{Kind: statuses})
	if err == nil {
		err = encoder.Encode(formerStatus{"former", 7})
	}
	if err != nil {
		t.Fatal(err)
	}
	if status := <-current.statuses; status.Stamp != 7 || status.Hurry != 0 {
		t.Errorf("got %+v", status)
	}
	current.Send(former.address, member.Status{From: "current", Hurry: 7})
	if status := <-former.statuses; status.From != "current" {
		t.Errorf("got %+v", status)
	}
}
