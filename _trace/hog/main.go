// hog PERCENT SECONDS takes so much of each of its cores, in turns of 2 ms.
package main

import (
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
)

func main() {
	percent, _ := strconv.Atoi(os.Args[1])
	seconds, _ := strconv.Atoi(os.Args[2])
	for range runtime.NumCPU() * min(percent, 1) {
		go func() {
			runtime.LockOSThread()
			used := func() time.Duration {
				var u syscall.Rusage
				syscall.Getrusage(1, &u)
				return time.Duration(u.Utime.Nano() + u.Stime.Nano())
			}
			for began, base := time.Now(), used(); ; {
				if used()-base > time.Since(began)*time.Duration(percent)/100 {
					ts := syscall.NsecToTimespec(int64(2*time.Millisecond) * int64(100-percent) / 100)
					syscall.Nanosleep(&ts, nil)
					continue
				}
				for t := time.Now(); time.Since(t) < 20*time.Microsecond*time.Duration(percent); {
				}
			}
		}()
	}
	time.Sleep(time.Duration(seconds) * time.Second)
}
