package silence

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestHowLongASilenceLasts(t *testing.T) {
	const never = 10 * time.Minute
	for name, c := range map[string]struct {
		word string
		err  error
		want []time.Duration
	}{
		"it waits for its client, or is gone": {want: []time.Duration{2 * askAfter, 2 * askAfter, 2 * askAfter}},
		"it waits for a lock":                 {word: waitsInServer, want: []time.Duration{never}},
		"it runs, or is stopped":              {word: runs, want: []time.Duration{WorkLimit, 2 * WorkLimit, 4 * WorkLimit}},
		"nobody can be asked":                 {err: net.ErrClosed, want: []time.Duration{unaskedLimit, 2 * unaskedLimit, 4 * unaskedLimit}},
	} {
		synctest.Test(t, func(t *testing.T) {
			judge := &Judge{Ask: func(context.Context, string, ...any) (string, error) { return c.word, c.err }}
			for _, want := range c.want {
				near, far := net.Pipe()
				socket, began := &Socket{Conn: near}, time.Now()
				judge.Watch(socket, Session{PID: 1}, socket.Close)
				answer := time.AfterFunc(never, func() { far.Close() })
				_, err := socket.Read(make([]byte, 1))
				if lasted := time.Since(began); lasted < want || lasted > want+2*askAfter || errors.Is(err, ErrSilent) == (want == never) {
					t.Errorf("if %s, the read ends after %v with %v, want %v", name, lasted, err, want)
				}
				answer.Stop()
				socket.Close()
				time.Sleep(2 * lookEvery)
			}
		})
	}
}
