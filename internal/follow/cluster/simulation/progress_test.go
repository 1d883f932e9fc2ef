package simulation

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

func TestNobodyCountsAsTheReaderWhileTheDatabaseIsFrozen(t *testing.T) {
	w := running(t, 1, 3)
	undo := w.pause(w.primary.process)
	if w.run(10 * second); w.reader() != nil {
		t.Errorf("%s does", w.reader().address)
	}
	undo()
	w.settle(5 * second)
}

func TestFiftyNodesOutlastARestartOfTheDatabaseWithinTheConnectionLimit(t *testing.T) {
	w := running(t, 1, 50)
	w.primary.crash()
	w.run(200 * ms)
	w.primary.restart()
	if w.settle(3 * second); w.primary.demand > connectionLimit || w.primary.copies != 1 {
		t.Errorf("%d connections and %d copies", w.primary.demand, w.primary.copies)
	}
	for _, m := range w.machines[:3] { // New processes know only the database's new name.
		kill.begin(w, m)
		w.settle(5 * second)
	}
}

func TestAReaderSaysThatItHasNoStandby(t *testing.T) {
	w := running(t, 1, 2)
	reader := w.reader()
	other := w.machines[1-reader.place]
	if view := reader.node.member.View(); view.Unbacked || other.node.member.View().Role != member.RoleStandby {
		t.Fatalf("got %+v", view)
	}
	cutFromPrimary.begin(w, other)
	if !w.runUntil(30*second, func() bool { return reader.node.member.View().Unbacked }) {
		t.Error("it does not")
	}
}

func TestANewNodeThatIsFirstUpWaitsForTheRoster(t *testing.T) {
	w := running(t, 1, 4)
	newcomer := w.machines[3]
	emptyDisk.begin(w, newcomer)
	w.run(7 * second)
	killAll.begin(w, nil)
	newcomer.join = nil
	newcomer.start()
	w.run(15 * second)
	if w.settle(10 * second); w.primary.copies != 1 {
		t.Errorf("%d copies", w.primary.copies)
	}
}
