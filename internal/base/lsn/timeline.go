package lsn

import "cmp"

// Timeline is the one of PostgreSQL's that a cluster last followed, if its URL lists several servers.
type Timeline struct {
	// Epoch rises when a node gives a timeline up for one that is not later, as after a restore.
	Epoch uint64 `json:"epoch"`
	// Number is zero for none. Numbers compare only within a Major version, since an upgrade counts from 1 again.
	Major  string `json:"major"`
	Number uint64 `json:"number"`
	// Host is the server that had it, as the URL spells it.
	Host string `json:"host"`
}

// Replaces reports whether t is later news than old.
func (t Timeline) Replaces(old Timeline) bool {
	return cmp.Or(cmp.Compare(t.Epoch, old.Epoch), cmp.Compare(t.Number, old.Number)) > 0
}

// GivenUp gives what replaces t, and holds no server back.
func (t Timeline) GivenUp() Timeline { return Timeline{Epoch: t.Epoch + 1, Host: t.Host} }
