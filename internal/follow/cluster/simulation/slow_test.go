package simulation

import "testing"

func TestAReaderWithASlowLinkHandsOver(t *testing.T) {
	for name, throttle := range map[string]func(*machine){
		"to its peers":      func(m *machine) { m.slowRelay = true },
		"from the database": func(m *machine) { m.slowStream = true },
	} {
		for seed := range uint64(4) {
			w := running(t, seed, 3+int(seed%2)*2)
			slow := w.reader()
			throttle(slow)
			w.run(10 * second)
			for _, place := range w.others(slow.place) {
				if w.reader() == slow || !w.machines[place].node.fresh() || w.slotAge() > second || w.primary.copies != 1 {
					t.Errorf("%s, seed %d: the node still reads, or node %d is stale", name, seed, place)
				}
			}
		}
	}
}

func TestReadersGrowPatientIfEveryLinkIsSlow(t *testing.T) {
	w := running(t, 1, 3)
	for _, m := range w.machines {
		m.slowStream = true
	}
	w.run(120 * second)
	term, terms := w.primary.row.Beat.Term, 0
	w.runUntil(60*second, func() bool {
		if now := w.primary.row.Beat.Term; now != term {
			term, terms = now, terms+1
		}
		return false
	})
	if terms > 4 {
		t.Errorf("%d takeovers in a minute", terms)
	}
}
