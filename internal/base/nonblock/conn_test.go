package nonblock_test

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"github.com/fanlight/fanlight/internal/base/nonblock"
)

type wrapper func(net.Conn) (*nonblock.Conn, error)

var wrappers = map[string]wrapper{"plain": nonblock.Wrap, "quiet": nonblock.WrapQuiet}

func (w wrapper) pair() (near, far net.Conn, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer listener.Close()
	if near, err = w.wrapped(net.Dial("tcp", listener.Addr().String())); err != nil {
		return nil, nil, nil, err
	}
	far, err = w.wrapped(listener.Accept())
	return near, far, func() { near.Close(); far.Close() }, err
}

func (w wrapper) wrapped(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return w(conn)
}

func TestConnKeepsTheContractOfPackageNet(t *testing.T) {
	for name, w := range wrappers {
		t.Run(name, func(t *testing.T) { nettest.TestConn(t, w.pair) })
	}
}

func TestBrokenSocketFailsAsInPackageNet(t *testing.T) {
	for name, w := range wrappers {
		t.Run(name, w.testBrokenSocket)
	}
}

func (w wrapper) testBrokenSocket(t *testing.T) {
	near, far, stop, err := w.pair()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	far.Close()
	_, err = near.Write(make([]byte, 64<<20))
	if e, ok := errors.AsType[*net.OpError](err); !ok || e.Op != "write" || !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v", err)
	}
	near.Close()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("once it is closed, got %v", err)
	}
}

func TestTimerSleeps(t *testing.T) {
	timer, err := nonblock.NewTimer()
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	start := time.Now()
	timer.Sleep(0)
	for range 20 {
		timer.Sleep(2 * time.Millisecond)
	}
	// A signal may end a few of them early.
	if slept := time.Since(start); slept < 20*time.Millisecond {
		t.Errorf("20 sleeps of 2 ms took %v", slept)
	}
}
