package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func everything(string) bool { return true }

// sample builds the tests in testdata/sample, which go wrong in every way.
func sample(t *testing.T) *binary {
	t.Chdir("../../..")
	b := &binary{pass: &pass{name: "sample", tests: []selection{all(".*")}}, pkg: "internal/lab/suite/testdata/sample"}
	testkit.Check(t, build{}.compile(t.Context(), []*binary{b}, t.TempDir()))
	testkit.Check(t, b.listTests(t.Context(), scope{}))
	return b
}

func runJobs(t *testing.T, jobs ...*job) (counts, string) {
	var out strings.Builder
	r, logs := &report{out: &out, times: times{}}, t.TempDir()
	orderQueue(jobs, len(testkit.Cores()))
	runQueue(t.Context(), jobs, testkit.Cores(), func(j *job, cores []int) result { return j.run(t.Context(), cores, logs, logs) }, r.add)
	r.finish()
	return r.counts, out.String()
}

func TestEachWayToFailIsCountedAndShown(t *testing.T) {
	b := sample(t)
	for test, want := range map[string]struct {
		counts counts
		shown  string
	}{
		"TestPasses": {counts{passed: 1}, "ok"},
		"TestSkips":  {counts{skipped: 1}, "ok"},
		"TestFails":  {counts{failed: 1}, "the last of many lines"},
		"TestPanics": {counts{failed: 1}, "panic: on purpose"},
		"TestExits":  {counts{failed: 1}, "exit status 3"},
		"TestIsGone": {counts{failed: 1}, "TestIsGone gave no verdict"},
	} {
		got, out := runJobs(t, &job{binary: b, tests: []string{test}, conditions: conditions{room: room{1, 1}}})
		if got != want.counts || !strings.Contains(out, want.shown) {
			t.Errorf("%s: got %+v, want %+v and %q in:\n%s", test, got, want.counts, want.shown, out)
		}
	}
}

func TestThePartsOfATestRunEachSubtestOnce(t *testing.T) {
	jobs := sample(t).split("TestHasParts", &need{room: room{1, 1}, parts: []string{"^a", "^[ab]"}})
	var ran []string
	for _, j := range jobs {
		r := j.run(t.Context(), testkit.Cores(), "", t.TempDir())
		testkit.Check(t, r.err)
		for _, v := range r.verdicts {
			if subtest, ok := strings.CutPrefix(v.test, "TestHasParts/"); ok {
				ran = append(ran, subtest)
			}
		}
	}
	if want := []string{"cherry", "apple", "banana"}; !slices.Equal(ran, want) {
		t.Errorf("ran %q, want %q", ran, want)
	}
}

func TestAScriptRunsOnItsCoresAndCountsOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux pins jobs")
	}
	cores := testkit.Cores()
	last := cores[len(cores)-1]
	cmd, out := exec.CommandContext(t.Context(), "grep", "Cpus_allowed_list", "/proc/self/status"), &strings.Builder{}
	cmd.Stdout = out
	testkit.Check(t, onCores([]int{last}, cmd.Run))
	if !strings.HasSuffix(out.String(), fmt.Sprintf("\t%d\n", last)) {
		t.Errorf("a job for core %d has %s", last, out)
	}

	script := filepath.Join(t.TempDir(), "script")
	testkit.Check(t, os.WriteFile(script, []byte("#!/bin/sh\necho a complaint about $FANLIGHT_TEST_POSTGRES_BIN; exit 1\n"), 0o700))
	t.Setenv(scriptPostgres, "/debian")
	got, printed := runJobs(t, scriptJob(script, nil), scriptJob("true", nil))
	if got != (counts{passed: 1, failed: 1}) || !strings.Contains(printed, "a complaint about /debian") {
		t.Errorf("got %+v, and:\n%s", got, printed)
	}
}

func TestEachTestIsInOneJob(t *testing.T) {
	b, known := &binary{pass: &pass{name: "p"}, pkg: "new/package"}, times{}
	for i := range 100 {
		b.tests = append(b.tests, fmt.Sprintf("Test%02d", i))
		if i%3 > 0 {
			known["p new/package "+b.tests[i]] = float64(i * i % 70)
		}
	}
	var dealt []string
	for _, j := range b.jobs(known, everything) {
		dealt = append(dealt, j.tests...)
		if len(j.tests) > 1 && j.seconds > batchSeconds {
			t.Errorf("%s takes %v s", j, j.seconds)
		}
	}
	if slices.Sort(dealt); !slices.Equal(dealt, b.tests) {
		t.Errorf("the jobs have %q", dealt)
	}
}

func TestNoTwoJobsShareACore(t *testing.T) {
	for _, cores := range [][]int{{5}, {2, 9}, {1, 3, 4, 6, 7, 8, 20}} {
		var jobs []*job
		for i := range 200 {
			jobs = append(jobs, &job{conditions: conditions{room: room{cores: 1 + i%6}}, seconds: float64(i % 7)})
		}
		orderQueue(jobs, len(cores))
		var busy sync.Map
		ended := 0
		runQueue(t.Context(), jobs, cores, func(j *job, own []int) result {
			if len(own) != min(j.room.cores, len(cores)) {
				t.Errorf("a job for %d cores got %v of %v", j.room.cores, own, cores)
			}
			for _, core := range own {
				if _, taken := busy.LoadOrStore(core, true); taken || !slices.Contains(cores, core) {
					t.Errorf("core %d of %v is not free", core, cores)
				}
				defer busy.Delete(core)
			}
			runtime.Gosched()
			return result{}
		}, func(result) { ended++ })
		if ended != len(jobs) {
			t.Errorf("%d of %d jobs ended", ended, len(jobs))
		}
	}
}

// A package that moves would otherwise drop out of its pass, or lose its cores, unnoticed.
func TestEachSelectionNamesAPackage(t *testing.T) {
	t.Chdir("../../..")
	packages, err := build{tags: "invariants"}.packagesWithTests(t.Context(), nil)
	testkit.Check(t, err)
	selections := slices.Clone(ownSurveys)
	for _, n := range needs {
		selections = append(selections, n.selection)
	}
	for _, p := range slices.Concat(suites["quick"], suites["full"]) {
		selections = slices.Concat(selections, p.tests, p.except)
		for pkg := range p.flags {
			selections = append(selections, all(pkg))
		}
	}
	for _, s := range selections {
		if !slices.ContainsFunc(packages, s.packages.MatchString) {
			t.Errorf("no package matches %s", s.packages)
		}
	}
}
