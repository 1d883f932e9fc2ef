package main

import "testing"

func TestTheDefaultLimitsFitInTheNodesMemory(t *testing.T) {
	for gib, want := range map[int64][2]string{1: {"128", "256"}, 4: {"256", "1024"}, 16: {"256", "5120"}} {
		if vars := memoryDefaults(gib << 30); vars["max_user_mib"] != want[0] || vars["max_windows_mib"] != want[1] {
			t.Errorf("a node of %d GiB has %v", gib, vars)
		}
	}
}
