package simulation

import "testing"

// Its peers go on vouching for the process before it, by that one's clock. A node takes no status until
// it has been to the database, so chance seldom gets this far.
func TestSeedsWithARestartThatNobodyHearsOf(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 3)
		m := w.machines[w.others(w.reader().place)[0]]
		kill.begin(w, m)()
		m.node.unheard = true
		w.run(2 * second)
		m.node.unheard = false
		w.settle(5 * second)
	}
}
