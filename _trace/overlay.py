#!/usr/bin/env python3
"""overlay.py DIR: writes DIR/overlay.json, which adds tracing to the checkout in the current folder."""
import json, os, sys
out, here, m = sys.argv[1], os.path.dirname(os.path.abspath(__file__)), {}
os.makedirs(out, exist_ok=True)
def edit(path, *pairs):
    s = open(path).read()
    for a, b in pairs:
        if a not in s: print("NOT FOUND", path, a, file=sys.stderr)
        s = s.replace(a, b, 1)
    s = s.replace('import (', 'import (\n"github.com/fanlight/fanlight/internal/base/trace"', 1) + "\nvar _ = trace.Now\n"
    to = os.path.join(out, path.replace("/", "_")); open(to, "w").write(s); m[os.path.abspath(path)] = to
def before(a, b): return a, b + "\n" + a
def after(a, b): return a, a + "\n" + b
m[os.path.abspath("internal/base/trace/trace.go")] = here + "/trace/trace.go"
edit("internal/follow/stages/stages.go", before("seconds := float64(at", "trace.Stage(int(stage), at, commitMicros, rows)"))
edit("internal/follow/cluster/holding.go",
     ("commits, err := applier.Apply(tables, batches)", "t0 := trace.Now()\ncommits, err := applier.Apply(tables, batches)\ntrace.Span(trace.Applying, len(commits), t0)\ntrace.NoteBatch()"),
     ("c.consumer.Advance(commits)", "t0 := trace.Now()\nc.consumer.Advance(commits)\ntrace.Span(trace.Advancing, 0, t0)"),
     ("c.consumer.Foresee(tables.Stage(parts))", "t0 := trace.Now()\nx := tables.Stage(parts)\ntrace.Span(trace.Staging, len(x), t0)\nt0 = trace.Now()\nc.consumer.Foresee(x)\ntrace.Span(trace.Foreseeing, len(x), t0)"),
     before("c.metrics.checkpoints.Inc()", "trace.Span(trace.Saving, 0, began.UnixMicro())"))
edit("internal/live/engine/step.go", before("s.sink.Step(step)", "if !step.Replayed { trace.Step(at.CommitMicros, len(step.Updates)) }"))
edit("internal/live/engine/worker.go",
     ("p.rising.Load() == 0 {", "p.rising.Load() == 0 || !trace.On(1) {"),
     ("stint = min(max(clock()-now, yieldEvery), maxStint)", "if trace.On(2) { stint = min(max(clock()-now, yieldEvery), maxStint) }"),
     ("s.routeTo(p.epoch.log.Head().Position)", "t0 := trace.Now()\ns.routeTo(p.epoch.log.Head().Position)\ntrace.Span(trace.Routing, 0, t0)"),
     ("\t\t\tr.deliver()", "t0 := trace.Now()\nr.deliver()\ntrace.Span(trace.Visit+int(next.rank), int((began-next.queuedAt)/1000), t0)"))
edit("internal/lab/bench/worker.go", before("steps, bystanders := stepDelays(", """for i, u := range w.crowd.users {
request.each(u, func(s sample, delay time.Duration) { trace.Add(trace.Client, i<<8|min(int(s.updates), 255), s.commitMicros+delay.Microseconds(), s.commitMicros) })
}"""))
json.dump({"Replace": m}, open(out + "/overlay.json", "w"))
