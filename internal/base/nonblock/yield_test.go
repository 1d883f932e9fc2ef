package nonblock_test

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/nonblock"
)

func TestManyYieldAtOnceAndAllGoOn(t *testing.T) {
	var yields atomic.Int64
	var all sync.WaitGroup
	for range 16 {
		all.Go(func() {
			for range 500 {
				nonblock.Yield()
				yields.Add(1)
			}
		})
	}
	if all.Wait(); yields.Load() != 16*500 {
		t.Errorf("%d yields returned", yields.Load())
	}
}

func TestYieldLetsAReaderHaveTheOnlyCore(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only on Linux does it look at the sockets")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	var read atomic.Bool
	go func() {
		_, err := r.Read(make([]byte, 1))
		read.Store(err == nil)
	}()
	nonblock.Yield() // The reader now waits.
	if _, err := w.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	for yields := 0; !read.Load(); yields++ {
		if nonblock.Yield(); yields == 100 {
			t.Fatal("the reader has not run")
		}
	}
}
