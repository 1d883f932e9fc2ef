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
	// System is the server's system identifier, which only its standbys and copies of its disk share. Left is the one
	// that the cluster followed before, as after a move by a dump. Each is zero if unknown.
	System uint64 `json:"system,omitempty"`
	Left   uint64 `json:"left,omitempty"`
	// Host is the server that had it, as the URL spells it.
	Host string `json:"host"`
}

// Replaces reports whether t is later news than old.
func (t Timeline) Replaces(old Timeline) bool {
	return t.Epoch > old.Epoch || t.Epoch == old.Epoch && old.Precedes(t)
}

// Precedes reports whether a promotion or an upgrade could lead from t to later, or the cluster has moved that way.
func (t Timeline) Precedes(later Timeline) bool {
	if later.hasLeft(t) || t.hasLeft(later) {
		return !t.hasLeft(later)
	}
	return cmp.Or(cmp.Compare(t.version(), later.version()), cmp.Compare(t.Number, later.Number)) < 0
}

func (t Timeline) hasLeft(other Timeline) bool { return t.Left != 0 && t.Left == other.System }

// Shares reports whether one of two servers may have been the other's standby.
func (t Timeline) Shares(other Timeline) bool {
	return t.Major == other.Major && (t.System == other.System || t.System == 0 || other.System == 0)
}

// Then gives what follows t once the cluster is at another server.
func (t Timeline) Then(next Timeline) Timeline {
	next.Epoch, next.Left, next.System = t.Epoch, t.Left, cmp.Or(next.System, t.System)
	if t.System != 0 && t.System != next.System {
		next.Epoch, next.Left = t.Epoch+1, t.System
	}
	return next
}

// version is zero for none, and leaves out what follows the digits, as in 18beta1.
func (t Timeline) version() (major int) {
	_, _ = fmt.Sscanf(t.Major, "%d", &major)
	return major
}

// GivenUp gives what replaces t, and holds no server back.
func (t Timeline) GivenUp() Timeline { return Timeline{Epoch: t.Epoch + 1, Host: t.Host} }
