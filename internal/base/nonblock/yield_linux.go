package nonblock

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Yield lets all other goroutines go first, also those whose sockets have become ready.
//
// Go looks at its sockets only when a core has nothing to run, or every 10 ms, and runtime.Gosched leaves
// its caller to be run. So this waits for a file that is ready at once, which has Go look at them all.
func Yield() {
	b, err := takeBell()
	if err != nil { // The process is out of files.
		runtime.Gosched()
		return
	}
	b.rung = false
	_ = b.raw.Read(b.ring) // It fails only for a closed file.
	bells.Lock()
	defer bells.Unlock()
	bells.idle = append(bells.idle, b)
}

// bell is an eventfd. It is never read, since each write wakes its waiter anew.
type bell struct {
	raw  syscall.RawConn
	ring func(fd uintptr) (done bool)
	rung bool
	one  [8]byte
}

// bells has one for each goroutine that was ever yielding at the same time.
var bells struct {
	sync.Mutex
	idle []*bell
}

func takeBell() (b *bell, err error) {
	bells.Lock()
	defer bells.Unlock()
	if last := len(bells.idle) - 1; last >= 0 {
		b, bells.idle = bells.idle[last], bells.idle[:last]
		return b, nil
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	b = new(bell)
	binary.NativeEndian.PutUint64(b.one[:], 1)
	b.ring = func(fd uintptr) bool {
		if b.rung {
			return true
		}
		b.rung = true
		_, err := outcome(unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&b.one)), uintptr(len(b.one))))
		return err != nil
	}
	b.raw, err = os.NewFile(uintptr(fd), "bell").SyscallConn()
	return b, err
}
