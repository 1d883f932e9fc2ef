package main

// room is what a job gets: cores of its own, and how many of its tests or subtests may run on them at once.
type room struct{ cores, parallel int }

// need says how to run some tests.
type need struct {
	selection
	room room
	// alone keeps other tests out of its job.
	alone bool
	// parts are patterns of subtests that each get a job. One more job runs the subtests that match none.
	parts []string
}

// needs has the tests that one core does not suit. The first entry that matches counts.
var needs = []need{
	// These have many subtests that run in parallel.
	{selection: pick("e2e/faults", "TakenAndGivenBack"), room: room{6, 4}},
	{selection: pick("e2e", "^TestCasesOn"), room: room{3, 4}},
	{selection: pick("internal/live/engine", "^TestEveryStep|WideCommits"), room: room{3, 3}},
	{selection: all("internal/lab/(costtest|sqltest)"), room: room{2, 2}},
	{selection: pick("internal/follow/cluster/simulation", "Planted"), room: room{2, 1}, parts: []string{"^[a-c]", "^[d-m]"}},

	// These load a node fully, bound how long something takes, or race one of the product's timers.
	{selection: pick("e2e", "BadInputDelaysNobodyElse"), room: room{2, 1}, parts: []string{"^two_cores$"}},
	{selection: pick("e2e", "Storm|HugeTransaction"), room: room{4, 1}, alone: true},
	{selection: pick("e2e/faults", "WideCommits|Storm"), room: room{4, 2}, alone: true},
	{selection: pick("e2e/faults", "Holds?NoLog|CutOffOneWay"), room: room{3, 2}, alone: true},
	{selection: pick("internal/follow/source", "LinkIsTooSlow"), room: room{2, 1}, alone: true},
	{selection: pick("internal/serve/gateway", "LateOutput"), room: room{2, 4}, alone: true},

	// These keep real time, and a starved node rightly turns stale.
	{selection: all("e2e/faults"), room: room{3, 2}},
	{selection: all("e2e(/.*)?|clients(/.*)?|peers|internal/follow/source"), room: room{2, 3}},
	// These keep real time too, but mostly wait.
	{selection: all("client|internal/serve/(gateway|watch)|internal/follow/(cluster|source/fence|source/setup)"), room: room{2, 4}},

	// Their goroutines should truly run at once.
	{selection: all("internal/tables/store|internal/serve/gateway/cost"), room: room{2, 2}},
}

// ownSurveys has the tests whose first copies survey the time zones themselves. All others share one survey of
// each installation, which makes that copy a second or two shorter.
var ownSurveys = []selection{
	// Faults keep their timing, and so does whatever happens beside a copy.
	all("e2e/faults"),
	pick("e2e(/host)?|internal/follow/source(/.*)?", "Cop(y|ie[sd])|ColdRows|Takeover|Failover|Switchover|Crash|Restart|StartingBeside"),
	// These test the survey.
	all("internal/follow/source/zones"),
	pick("internal/follow/source(/.*)?", "Zones"),
}

var (
	ordinaryNeed = need{room: room{1, 1}}
	scriptRoom   = room{cores: 4}
)

func needOf(pkg, test string) *need {
	for i := range needs {
		if needs[i].has(pkg, test) {
			return &needs[i]
		}
	}
	return &ordinaryNeed
}

// within shrinks a room to fit a small machine, and runs fewer tests at once in proportion.
func (r room) within(cores int) room {
	if r.cores <= cores {
		return r
	}
	return room{cores, max(1, r.parallel*cores/r.cores)}
}
