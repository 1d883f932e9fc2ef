package lsn

import (
	"cmp"
	"fmt"
)

// Timeline is the one of PostgreSQL's that a cluster last followed, if its URL lists several servers.
type Timeline struct {
	// Epoch rises when a node gives a timeline up for one that is not later, as after a restore.
	Epoch uint64 `json:"epoch"`
	// Number is zero for none. An upgrade counts from 1 again, so the Major version comes first.
	Major  string `json:"major"`
	Number uint64 `json:"number"`
	// Host is the server that had it, as the URL spells it.
	Host string `json:"host"`
}

// Replaces reports whether t is later news than old.
func (t Timeline) Replaces(old Timeline) bool {
	return t.Epoch > old.Epoch || t.Epoch == old.Epoch && old.Precedes(t)
}

// Precedes reports whether a promotion or an upgrade could lead from t to later.
func (t Timeline) Precedes(later Timeline) bool {
	return cmp.Or(cmp.Compare(t.version(), later.version()), cmp.Compare(t.Number, later.Number)) < 0
}

// version is zero for none, and leaves out what follows the digits, as in 18beta1.
func (t Timeline) version() (major int) {
	_, _ = fmt.Sscanf(t.Major, "%d", &major)
	return major
}

// GivenUp gives what replaces t, and holds no server back.
func (t Timeline) GivenUp() Timeline { return Timeline{Epoch: t.Epoch + 1, Host: t.Host} }
