package judge

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestJudge(t *testing.T) {
	const a, b, c, other = 1, 2, 3, 4
	plain := []State{{0, a}, {100, b}, {200, c}}
	undone := []State{{0, a}, {100, b}, {200, a}}
	for name, test := range map[string]struct {
		truth, held []State
		delays      []time.Duration
		unknown     int
	}{
		"every step":                {plain, []State{{1, a}, {110, b}, {230, c}}, []time.Duration{10, 30}, 0},
		"a skipped state":           {plain, []State{{1, a}, {250, c}}, []time.Duration{150, 50}, 0},
		"never delivered":           {plain, []State{{1, a}, {110, b}}, []time.Duration{10, 800}, 0},
		"a result that never was":   {plain, []State{{1, a}, {110, other}, {230, c}}, []time.Duration{130, 30}, 1},
		"a result before its time":  {plain, []State{{1, a}, {150, c}, {230, c}}, []time.Duration{130, 30}, 1},
		"going back":                {plain, []State{{1, a}, {210, c}, {220, b}}, []time.Duration{110, 10}, 1},
		"undone before it was seen": {undone, []State{{1, a}}, []time.Duration{100, 0}, 0},
		"undone, and seen late":     {undone, []State{{1, a}, {300, b}, {400, a}}, []time.Duration{100, 0}, 0},
		"outside the period":        {[]State{{0, a}, {20, b}, {600, c}}, []State{{1, a}, {700, c}}, nil, 0},
	} {
		want := Verdict{Unknown: test.unknown}
		for _, micros := range test.delays {
			want.Delays = append(want.Delays, micros*time.Microsecond)
		}
		if diff := cmp.Diff(want, Judge(test.truth, test.held, Period{From: 50, To: 500, End: 1000})); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}

func TestDigestIgnoresOnlySpelling(t *testing.T) {
	digest := func(text string) Digest {
		var rows [][]any
		testkit.Check(t, json.Unmarshal([]byte(text), &rows))
		return DigestOf(rows)
	}
	want := digest(`[["7", "49.50", "2030-01-02 03:04:05.678901+00", null], ["x"]]`)
	for text, same := range map[string]bool{
		`[[7, 49.5, "2030-01-02T03:04:05.678901Z", null], ["x"]]`: true,
		`[[7, 49.5, 1893553445678.901, null], ["x"]]`:             true,
		`[[7, 49.5, 1893553445678.902, null], ["x"]]`:             false,
		`[[7, 49.5, 1893553445678.901, "<nil>"], ["x"]]`:          false,
		`[[7, 49.5, 1893553445678.901, null, "x"]]`:               false,
		`[["x"], [7, 49.5, 1893553445678.901, null]]`:             false,
	} {
		if (digest(text) == want) != same {
			t.Errorf("%s: the same is not %t", text, same)
		}
	}
}
