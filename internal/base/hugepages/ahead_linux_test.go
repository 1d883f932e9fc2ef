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
