//go:build !race

package hugepages

import "testing"

func TestOnlyWhatTheHeapIsAboutToReachIsTouched(t *testing.T) {
	const mib, limit = 1 << 20, 4096 << 20
	var touched span
	for _, c := range []struct{ used, from, to uintptr }{
		{250, 0, 0}, {300, 300, 364}, {800, 800, 900}, {800, 900, 900}, {880, 900, 990}, {2000, 2000, 2192}, {1024, 1024, 1152}, {4000, 4000, 4096},
	} {
		if got := touched.advance(c.used*mib, limit); got != (span{c.from * mib, c.to * mib}) {
			t.Errorf("with %d MiB in use it touches %d to %d, want %d to %d", c.used, got.from/mib, got.to/mib, c.from, c.to)
		}
	}
}

func TestAPauseLeavesOnlyTheFurtherPagesAndOnlyForLater(t *testing.T) {
	const mib, limit = 1 << 20, 4096 << 20
	var touched span
	touched.advance(800*mib, limit)
	if touched.stopAt(824*mib) || !touched.stopAt(826*mib) {
		t.Error("a quarter of 800 to 900 MiB does not end at 825")
	}
	if got := touched.advance(800*mib, limit); got != (span{826 * mib, 900 * mib}) {
		t.Errorf("afterwards it touches %d to %d, want 826 to 900", got.from/mib, got.to/mib)
	}
}
