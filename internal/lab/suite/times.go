package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// times has the seconds that each test took, by its name. In a file each is a line of name, tab and seconds.
// They decide only the order and the batches, never what runs.
type times map[string]float64

func readTimes(path string) (times, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := times{}
	for line := range strings.Lines(string(content)) {
		name, figure, _ := strings.Cut(strings.TrimSpace(line), "\t")
		seconds, err := strconv.ParseFloat(figure, 64)
		if err != nil {
			return nil, fmt.Errorf("%s: want a name, a tab and seconds, and got %q", path, line)
		}
		t[name] = seconds
	}
	return t, nil
}

func (t times) of(name string, unknown float64) float64 {
	seconds, ok := t[name]
	if !ok {
		return unknown
	}
	return seconds
}

func (t times) updated(newer times) times {
	both := maps.Clone(t)
	maps.Copy(both, newer)
	return both
}

func (t times) write(path string) error {
	var content strings.Builder
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&content, "%s\t%.1f\n", name, t[name])
	}
	return os.WriteFile(path, []byte(content.String()), 0o644)
}
