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

func pair() (near, far net.Conn, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer listener.Close()
	if near, err = wrapped(net.Dial("tcp", listener.Addr().String())); err != nil {
		return nil, nil, nil, err
	}
	far, err = wrapped(listener.Accept())
	return near, far, func() { near.Close(); far.Close() }, err
}

func wrapped(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return nonblock.Wrap(conn)
}

func TestConnKeepsTheContractOfPackageNet(t *testing.T) { nettest.TestConn(t, pair) }

func TestBrokenSocketFailsAsInPackageNet(t *testing.T) {
	near, far, stop, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	far.Close()
	_, err = near.Write(make([]byte, 64<<20))
	if e, ok := errors.AsType[*net.OpError](err); !ok || e.Op != "write" || !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v", err)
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
