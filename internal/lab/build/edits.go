package main

import (
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// release is the Go whose runtime the edits were written for. Read them against another before changing it.
const release = "go1.26"

// added are new files of the runtime. They hold the logic, and the edits only call it.
//
//go:embed _runtime/*.go
var added embed.FS

// An edit puts text before each place where a file of the runtime has the anchor, of which there must be so many.
type edit struct {
	file, anchor string
	places       int
	text         string
}

var edits = []edit{
	// Gentle cycles.
	{"mgcpacer.go", "needDedicated := c.dedicatedMarkWorkersNeeded.Load() > 0", 1, "if cycleIsGentle() { return }; "},
	{"mgcpacer.go", "if !gcShouldScheduleWorker(pp) {", 1, "if cycleIsGentle() { return takeMarkTurn(pp), now }; "},
	{"mgcpacer.go", "n >= max {", 1, "cycleIsGentle() || "},
	{"mgcpacer.go", "n < max\n", 1, "!cycleIsGentle() && "},
	{"mgc.go", "delta := now - gcController.markStartTime", 1, "if cycleIsGentle() { return markTurnIsOver(now) }; "},
	{"mgc.go", "work.sweepWaiters.list.push(getg())", 1, "HurryCycle(); "},
	{"mgcmark.go", "goparkunlock(&work.assistQueue.lock,", 1, "HurryCycle(); "},
	{"mheap.go", "work.strongFromWeak.q.pushBack(getg())", 1, "HurryCycle(); "},

	// Marking in batches.
	{"mgcwork.go", "spanq spanQueue", 1, "batch markBatch; shaded recentlyShaded; "},
	{"mgcmark.go", "// Drain heap marking jobs.\n", 1, "gcw.batch.open = true "},
	{"mgcmark.go", "{\n\t\t\t// Unable to get work.\n\t\t\tbreak\n\t\t}\n\n\t\t// Spin up", 1, "if gcw.batch.n > 0 { gcw.markNow() } else "},
	{"mgcmark.go", "// Flush remaining scan work credit.", 1, "gcw.batch.open = false; gcw.markNow() "},
	{"mgcmark_greenteagc.go", "if !tryDeferToSpanScan(p, gcw) {", 3, "if gcw.batch.open { gcw.markSoon(p) } else "},
	{"mgcmark_greenteagc.go", "if !tryDeferToSpanScan(obj, gcw) {", 1, "if gcw.batch.open { gcw.markSoon(obj) } else "},
	{"mgcmark_greenteagc.go", "spanBase := p.spanBase()", 1, "gcw.spanq.prefetch(); "},

	// Write barriers.
	{"mwbbuf.go", "pos := 0\n\tfor _, ptr := range ptrs {", 1, "ptrs = gcw.shaded.sift(ptrs); next := 0; "},
	{"mwbbuf.go", "if ptr < minLegalPointer {", 1, "if next%markBatchSize == 0 { prefetchMarks(ptrs[next:]) }; next++; "},
}

// changedRuntime gives the text of each new or edited file, by its name in the runtime's folder. No line changes its number.
func changedRuntime(folder string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		if files[e.file] == "" {
			text, err := os.ReadFile(filepath.Join(folder, e.file))
			if err != nil {
				return nil, err
			}
			files[e.file] = string(text)
		}
		if n := strings.Count(files[e.file], e.anchor); n != e.places {
			return nil, fmt.Errorf("its %s has %q in %d places, not %d", e.file, e.anchor, n, e.places)
		}
		files[e.file] = strings.ReplaceAll(files[e.file], e.anchor, e.text+e.anchor)
	}
	names, err := fs.Glob(added, "_runtime/*.go")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		text, err := added.ReadFile(name)
		if err != nil {
			return nil, err
		}
		files[path.Base(name)] = string(text)
	}
	return files, nil
}
