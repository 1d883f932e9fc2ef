package linequeue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriterWaitsOnlyForAReaderThatKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := Start(writer, Config{MaxBytes: 10, Lost: func(lines int64) []byte { return fmt.Appendf(nil, "%d lost\n", lines) }})
		began := time.Now()
		for i := range 9 {
			fmt.Fprintln(q, i)
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("nine lines waited %s for a reader that had stalled", waited)
		}
		var read strings.Builder
		go func() { _, _ = io.Copy(&read, reader) }()
		time.Sleep(time.Second)
		began = time.Now()
		fmt.Fprintln(q, "last")
		synctest.Wait()
		if want := "0\n1\n2\n3\n4\n5\n3 lost\nlast\n"; read.String() != want || time.Since(began) > 0 {
			t.Errorf("after %s the reader has %q, want %q", time.Since(began), read.String(), want)
		}
		q.Close()
	})
}
