package main

import "regexp"

// build is a way to compile tests.
type build struct {
	race bool
	// checkPointers adds the checks of unsafe pointers that otherwise come with the race detector.
	// Pebble's maps fail them unless that is on too, so it suits no test with cold rows.
	checkPointers bool
	tags          string
}

// pass is a set of tests, with a way to build and run them.
type pass struct {
	name  string
	build build
	// tests and except match a package and a test, such as "e2e/faults TestAMixOfFaults". Either may be empty.
	tests, except []selection
	// flags are for the test binaries of some packages.
	flags map[string][]string
	// postgres names a variable with the directory of other server programs than the usual.
	postgres string
}

// selection picks tests by two patterns. The first must match the package's whole path.
type selection struct{ packages, tests *regexp.Regexp }

func pick(packages, tests string) selection {
	return selection{regexp.MustCompile("^(" + packages + ")$"), regexp.MustCompile(tests)}
}

func all(packages string) selection { return pick(packages, "") }

func (s selection) has(pkg, test string) bool {
	return s.packages.MatchString(pkg) && s.tests.MatchString(test)
}

// These compute at length on one goroutine, and the race detector makes them six times as slow. The short tests
// of both packages, which use the same harnesses, stay under it.
var (
	longWindows = pick("internal/live/window", "^Test(Random(Queries|QueriesUnderEveryPlan|Totals|TestsKeysAndGroups|FamiliesOverLongRanges|Graphs)|"+
		"ShortCutsGiveThePlainAnswer|HiddenRowsDoNotMoveALimit|SketchesSpareRowsAndChangeNoAnswer|AChangeToATreeCostsWhatItChanges|CaughtErrorsFollowTheRows)$")
	longPlans = pick("internal/sql/planner", "^Test(UnseenRowsLeaveNoTrace|WhatIsWithheldDecidesNoRowsOrErrors|AnswersDependOnlyOnWhatPlanningLookedUp|"+
		"RowsThatAFunctionHidesGiveAProbeNoKeys|NoPlanFailsOnARowThatAViewHides|NoResultDependsOnAUniqueIndex|SetFunctionsAndViewsGiveAProbeNoHiddenKeys)$")
)

var suites = map[string][]*pass{
	"quick": {{
		name: "quick", build: build{tags: "invariants"},
		tests:  []selection{all(".*")},
		except: []selection{all("e2e.*|clients.*|peers|internal/follow/source(/fence|/setup)?"), longPlans},
		flags: map[string][]string{
			"internal/live/window":  {"-seeds=2"},
			"internal/live/engine":  {"-seeds=2"},
			"internal/lab/sqltest":  {"-seeds=2"},
			"internal/lab/costtest": {"-seeds=2"},
		},
	}, {
		name: "cluster", build: build{tags: "invariants"},
		tests: []selection{pick("e2e/faults", "^TestAllNodesRestartWithNoNewCopy$")},
	}},
	"full": {{
		name: "race", build: build{race: true, tags: "invariants"},
		tests:  []selection{all(".*")},
		except: []selection{longWindows, longPlans},
		flags:  map[string][]string{"internal/live/window": {"-seeds=2"}},
	}, {
		name: "long", build: build{checkPointers: true, tags: "invariants"},
		tests: []selection{longWindows, longPlans},
		flags: map[string][]string{"internal/live/window": {"-seeds=2"}},
	}, {
		// Windows start no goroutines, so their other seeds need no race detector.
		name: "seeds", build: build{tags: "invariants"},
		tests: []selection{all("internal/live/window")},
	}, {
		// The oldest release of PostgreSQL that is supported differs in its catalogs, roles and sender.
		name: "oldest", postgres: "FANLIGHT_TEST_OLDEST_POSTGRES_BIN",
		tests: []selection{
			all("e2e/host|internal/follow/source(/.*)?"),
			pick("internal/sql/builtin", "EveryCharacter|EverydayText|MalformedIntervals"),
			pick("e2e/faults", "TakenAndGivenBack"),
		},
	}, {
		// Two nodes that keep few rows in memory are compared with PostgreSQL, amid migrations and faults.
		name: "cold", build: build{tags: "invariants"},
		tests: []selection{pick("e2e/host", "^TestColdRowsStayRight$")},
		flags: map[string][]string{"e2e/host": {"-cold-rounds=30"}},
	}, {
		// From 2,000 commits a second the fence passes commits by a census. These guards each change another catalog.
		name: "busy", build: build{tags: "invariants"},
		tests: []selection{pick("e2e/faults", "TakenAndGivenBack")},
		flags: map[string][]string{"e2e/faults": {"-flip-busy=NULL", "-flip-guards=^(a restrictive policy|row security|a column's grant|" +
			"a revoked membership|BYPASSRLS|a function's body|a view's query|a role's path)$"}},
	}, {
		// Systems other than Linux keep a goroutine for each connection, and make ordinary system calls.
		name: "goroutines", build: build{race: true, tags: "goroutines"},
		tests: []selection{all("internal/serve/gateway")},
	}, {
		// The simulation must find each bug that is planted in a copy of the source.
		name:  "planted",
		tests: []selection{pick("internal/follow/cluster/simulation", "Planted")},
		flags: map[string][]string{"internal/follow/cluster/simulation": {"-planted"}},
	}},
}

func (p *pass) hasPackage(pkg string) bool {
	for _, s := range p.except {
		if s.has(pkg, "") {
			return false
		}
	}
	for _, s := range p.tests {
		if s.packages.MatchString(pkg) {
			return true
		}
	}
	return false
}

func (p *pass) hasTest(pkg, test string) bool {
	return anyHas(p.tests, pkg, test) && !anyHas(p.except, pkg, test)
}

func anyHas(selections []selection, pkg, test string) bool {
	for _, s := range selections {
		if s.has(pkg, test) {
			return true
		}
	}
	return false
}
