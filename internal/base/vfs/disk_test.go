package vfs

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestADiskWaitsForAFileDescriptor(t *testing.T) {
	disk, err := OpenDisk(t.TempDir())
	var files syscall.Rlimit
	if err = errors.Join(err, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)); err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	restored := make(chan error, 1)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: files.Max}); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files) })
	file, err := disk.Create("segment")
	if err = errors.Join(err, <-restored); err != nil {
		t.Fatal(err)
	}
	file.Close()
}
