package main

import (
	"fmt"
	"strings"
)

const (
	// batchSeconds is how much work quick tests are gathered into, since each process costs a second or so.
	batchSeconds = 60
	// A test with no recorded time is taken for a slow one of its kind, so that it does not start last.
	unknownSeconds         = 10
	unknownEndToEndSeconds = 60
	unknownScriptSeconds   = 300
)

// job is one process: a script, some tests of one binary, or part of one test.
type job struct {
	script string
	binary *binary
	tests  []string
	// part matches the subtests to run, and otherParts those to leave out.
	part       string
	otherParts []string

	conditions
	// seconds is how long it is expected to take.
	seconds float64
	// place is its position in the queue, from 1.
	place int
}

// conditions are what the tests of one job have in common.
type conditions struct {
	room      room
	ownSurvey bool
}

func scriptJob(path string, known times) *job {
	j := &job{script: path, conditions: conditions{room: scriptRoom}}
	j.seconds = known.of(j.String(), unknownScriptSeconds)
	return j
}

// jobs deals out the wanted tests. Each test, and each subtest, is in exactly one job.
func (b *binary) jobs(known times, wanted func(name string) bool) []*job {
	unknown := float64(unknownSeconds)
	if strings.HasPrefix(b.pkg, "e2e") {
		unknown = unknownEndToEndSeconds
	}
	var jobs []*job
	batches := map[conditions]*job{}
	for _, test := range b.tests {
		n := needOf(b.pkg, test)
		for _, j := range b.split(test, n) {
			if !wanted(j.String()) {
				continue
			}
			j.seconds = known.of(j.String(), unknown)
			batch := batches[j.conditions]
			switch {
			case n.alone || len(n.parts) > 0 || j.seconds > batchSeconds:
				jobs = append(jobs, j)
			case batch == nil || batch.seconds+j.seconds > batchSeconds:
				jobs, batches[j.conditions] = append(jobs, j), j
			default:
				batch.tests, batch.seconds = append(batch.tests, test), batch.seconds+j.seconds
			}
		}
	}
	return jobs
}

func (b *binary) split(test string, n *need) []*job {
	c := conditions{room: n.room, ownSurvey: anyHas(ownSurveys, b.pkg, test)}
	jobs := []*job{{binary: b, tests: []string{test}, conditions: c, otherParts: n.parts}}
	for i, part := range n.parts {
		jobs = append(jobs, &job{binary: b, tests: []string{test}, conditions: c, part: part, otherParts: n.parts[:i]})
	}
	return jobs
}

// nameOf is what patterns match, and what a time is recorded under.
func (j *job) nameOf(test string) string {
	return strings.TrimSuffix(fmt.Sprintf("%s %s %s/%s", j.binary.pass.name, j.binary.pkg, test, j.part), "/")
}

func (j *job) String() string {
	switch {
	case j.script != "":
		return "script " + j.script
	case len(j.tests) > 1:
		return fmt.Sprintf("%s and %d more", j.nameOf(j.tests[0]), len(j.tests)-1)
	}
	return j.nameOf(j.tests[0])
}

// selectionFlags make the binary run this job's tests.
func (j *job) selectionFlags() []string {
	tests := "^(" + strings.Join(j.tests, "|") + ")$"
	var skipped []string
	for _, part := range j.otherParts {
		skipped = append(skipped, tests+"/"+part)
	}
	return []string{"-test.run=" + strings.TrimSuffix(tests+"/"+j.part, "/"), "-test.skip=" + strings.Join(skipped, "|")}
}
