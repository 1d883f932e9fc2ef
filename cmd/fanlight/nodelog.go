package main

import (
	"context"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/linequeue"
)

// maxWaitingLogBytes holds about 20,000 lines.
const maxWaitingLogBytes = 4 << 20

// openLog keeps the node from waiting for whatever reads its output, and from ending with it. Lines are logged under locks.
func (c *nodeCommand) openLog() *linequeue.Queue {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	queue := linequeue.Start(linequeue.Unclosed(os.Stderr), linequeue.Config{MaxBytes: maxWaitingLogBytes, Lost: func(lines int64) []byte {
		go slog.Warn("lines of this log were lost, because its reader did not take them", "lines", lines)
		return nil
	}})
	log.SetOutput(queue)
	slog.SetLogLoggerLevel(c.LogLevel)
	if c.LogFormat == "json" {
		slog.SetDefault(slog.New(slog.NewJSONHandler(queue, &slog.HandlerOptions{Level: c.LogLevel})))
	}
	return queue
}

// So long after its drain, a stopping node logs what it waits for, and then gives up. The first comes before the usual 30 seconds are over.
const slowExit, hungExit = 15 * time.Second, 50 * time.Second

// boundExit ends the process if it has not stopped in good time after ctx ends. Its directory bears that as it does a power cut.
func (c *nodeCommand) boundExit(ctx context.Context) {
	<-ctx.Done()
	time.Sleep(c.DrainTime + slowExit)
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A Builder takes everything.
	slog.Warn("the node is slow to stop; please report it", "stacks", stacks.String())
	time.Sleep(hungExit - slowExit)
	slog.Error("the node has not stopped, and exits as it is")
	os.Exit(1)
}
