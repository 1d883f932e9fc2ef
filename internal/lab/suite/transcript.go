package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// marker starts each line that package testing itself prints under -test.v=test2json.
const marker = "\x16"

var verdictLine = regexp.MustCompile(`^\s*--- (PASS|FAIL|SKIP): (.+) \(([0-9.]+)s\)`)

// verdict is the end of one test or subtest.
type verdict struct {
	test, outcome string
	seconds       float64
}

// transcript is what a job printed.
type transcript struct {
	verdicts []verdict
	// text leaves out only the lines that say that a test passed, paused or went on.
	text string
}

func parseTranscript(printed string) transcript {
	var t transcript
	var text strings.Builder
	// heading is the line that names the test which prints next. It is kept only if that test does print.
	heading := ""
	for line := range strings.Lines(printed) {
		before, own, marked := strings.Cut(line, marker)
		if before != "" {
			text.WriteString(heading + before)
			heading = ""
		}
		match := verdictLine.FindStringSubmatch(own)
		switch {
		case match != nil:
			seconds, _ := strconv.ParseFloat(match[3], 64) // The pattern admits only numbers.
			t.verdicts = append(t.verdicts, verdict{test: match[2], outcome: match[1], seconds: seconds})
			if match[1] == "FAIL" {
				text.WriteString(own)
			}
		case marked && strings.HasPrefix(own, "=== "):
			heading = own
		default:
			text.WriteString(own)
		}
	}
	t.text = text.String()
	return t
}

// accountsFor finds a test that did not run to its end.
func (t transcript) accountsFor(tests []string) error {
	for _, test := range tests {
		if !slices.ContainsFunc(t.verdicts, func(v verdict) bool { return v.test == test }) {
			return fmt.Errorf("%s gave no verdict", test)
		}
	}
	return nil
}

// secondsOf estimates how long a test took. Its own figure leaves out subtests that ran in parallel.
func (t transcript) secondsOf(test string, parallel int) float64 {
	var own, longest, sum float64
	for _, v := range t.verdicts {
		if v.test == test {
			own = v.seconds
		} else if strings.HasPrefix(v.test, test+"/") {
			longest, sum = max(longest, v.seconds), sum+v.seconds
		}
	}
	return max(own, longest, sum/float64(parallel))
}
