package checker

import (
	"testing"

	"github.com/fanlight/fanlight/client"
)

func TestEachResetNeedsACauseOfItsOwn(t *testing.T) {
	type reset struct {
		held, at client.Position
		reason   string
		allowed  bool
	}
	grant, restart := Cause{Reason: "roles", After: 100, By: 200}, Cause{Reason: "settings", After: 100, By: 200}
	first := reset{90, 210, "roles", true}
	for name, test := range map[string]struct {
		changes   []Cause
		takeovers []Takeover
		resets    []reset
	}{
		"one reset":           {[]Cause{grant}, nil, []reset{first}},
		"a long outage":       {[]Cause{grant}, nil, []reset{{200, 9000, "roles", true}}},
		"too early":           {[]Cause{grant}, nil, []reset{{50, 100, "roles", false}}},
		"too late":            {[]Cause{grant}, nil, []reset{{201, 210, "roles", false}}},
		"another reason":      {[]Cause{restart}, nil, []reset{{90, 210, "roles", false}, {90, 210, "schema", false}}},
		"another table":       {[]Cause{{Reason: "schema", Table: "parts", After: 100, By: 200}}, nil, []reset{{90, 210, "schema", false}}},
		"twice in one span":   {[]Cause{grant}, nil, []reset{{90, 150, "roles", true}, {160, 210, "roles", false}}},
		"two kinds in a span": {[]Cause{grant, restart}, nil, []reset{{90, 210, "schema", true}, {210, 220, "schema", false}}},
		"two changes": {[]Cause{{Reason: "roles", After: 100, By: Unbounded}, grant}, nil,
			[]reset{first, {300, 310, "roles", true}, {400, 410, "roles", false}}},
		"a takeover from before the reset": {[]Cause{grant}, []Takeover{{From: 205, By: 300}},
			[]reset{first, {250, 310, "roles", true}, {310, 320, "roles", false}}},
		"a takeover from after the reset": {[]Cause{grant}, []Takeover{{From: 210, By: 300}}, []reset{first, {250, 310, "roles", false}}},
		"a takeover before the change":    {[]Cause{grant}, []Takeover{{From: 10, By: 100}}, []reset{first, {250, 310, "roles", false}}},
		"a takeover alone":                {nil, []Takeover{{From: 0, By: 300}}, []reset{{90, 310, "roles", false}}},
		"a grave that lingers": {[]Cause{{Reason: "roles", After: 100, By: 200, Lingers: true}}, nil,
			[]reset{{10, 20, "roles", false}, first, {300, 310, "roles", true}, {400, 410, "schema", false}}},
	} {
		t.Run(name, func(t *testing.T) {
			tab := Causes{test.changes, test.takeovers}.Tab("SELECT n FROM tasks")
			tab.Reset("initial", 5)
			for i, r := range test.resets {
				if tab.Hold(r.held); tab.Reset(r.reason, r.at) != r.allowed {
					t.Errorf("reset %d: want allowed to be %t", i, r.allowed)
				}
			}
		})
	}
}
