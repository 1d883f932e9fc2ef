package main

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestANodeOutlivesTheReaderOfItsOutput(t *testing.T) {
	const asChild = "TEST_LOG_FORMAT"
	if format := os.Getenv(asChild); format != "" {
		log := (&nodeCommand{LogFormat: format}).openLog()
		for range 1000 {
			slog.Info(strings.Repeat("x", 1000))
		}
		log.Close()
		os.Exit(0)
	}
	for _, format := range []string{"text", "json"} {
		for _, ended := range []bool{false, true} {
			reader, writer, err := os.Pipe()
			testkit.Check(t, err)
			defer reader.Close()
			defer writer.Close()
			if ended {
				reader.Close()
			}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
			child.Env, child.Stdout, child.Stderr = append(os.Environ(), asChild+"="+format), writer, writer
			if err := child.Run(); err != nil {
				t.Errorf("as %s, with a reader that has ended (%v) or stalled: %v", format, ended, err)
			}
		}
	}
}
