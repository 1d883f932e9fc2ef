package lsn

import "cmp"

// Timeline is a cluster's record of the server that it follows, if its URL lists several. Nodes keep it on disk and
// tell it to each other. Package choice makes every change to it. Its slices are shared, and never changed in place.
type Timeline struct {
	// Epoch rises when the cluster takes another server, and when EndedAt changes. Revision rises with Rivals and Excused.
	Epoch    uint64 `json:"epoch"`
	Revision uint64 `json:"revision,omitempty"`
	// Host is spelt as in the URL.
	Host string `json:"host"`
	Branch
	// EndedAt is how far the log went when the server ended the stream in order. It is zero once the server is back.
	EndedAt Position `json:"ended_at,omitempty"`
	// SeenAt is the furthest that a node saw the log go while the server took writes. It only rises, and makes no record the later.
	SeenAt Position `json:"seen_at,omitempty"`
	// Excused are the hosts that refused the login when the operator named the primary, and have not taken it since.
	Excused []string `json:"excused,omitempty"`
	// Rivals are the other hosts that were seen to take writes, and have not become standbys since.
	Rivals []string `json:"rivals,omitempty"`
	Former []Former `json:"former,omitempty"`
}

// Branch is one of PostgreSQL's timelines.
type Branch struct {
	// Number is zero for none. An upgrade to another Major version counts from 1 again.
	Major  string `json:"major"`
	Number uint64 `json:"number"`
	// System is the system identifier, which only a server's standbys and copies of its disk share. It is zero if unknown.
	System uint64 `json:"system,omitempty"`
}

// Former is a server that the operator has ruled out, by naming another.
type Former struct {
	Host string `json:"host"`
	Branch
	// Run, unless zero, rules it out only until it restarts.
	Run uint64 `json:"run,omitempty"`
}

// FlatTimeline is only which server a Timeline has. It embeds no Branch, since gob would send that as one field.
type FlatTimeline struct {
	Epoch, Number, System uint64
	Host, Major           string
}

// Flat leaves out the servers that are in doubt or ruled out. It is one Epoch behind, so that a node which stored
// only this, or a guess made from it, does not overrule the whole record once it is upgraded.
func (t Timeline) Flat() FlatTimeline {
	return FlatTimeline{Epoch: max(t.Epoch, 1) - 1, Number: t.Number, System: t.System, Host: t.Host, Major: t.Major}
}

// Timeline undoes Flat, as far as that can be done.
func (f FlatTimeline) Timeline() Timeline {
	return Timeline{Epoch: f.Epoch, Host: f.Host, Branch: Branch{Major: f.Major, Number: f.Number, System: f.System}}
}

// Shares reports whether one of two servers may have been the other's standby.
func (b Branch) Shares(other Branch) bool {
	return b.Major == other.Major && (b.System == other.System || b.System == 0 || other.System == 0)
}

// Replaces reports whether t is later news than old. Nodes that are out of touch can reach one Epoch in different ways.
// They then settle on the later timeline, and on the record that allows less.
func (t Timeline) Replaces(old Timeline) bool {
	return cmp.Or(
		cmp.Compare(t.Epoch, old.Epoch), cmp.Compare(t.Number, old.Number), cmp.Compare(t.Host, old.Host), cmp.Compare(t.System, old.System),
		cmp.Compare(old.EndedAt, t.EndedAt), cmp.Compare(t.Revision, old.Revision), cmp.Compare(len(t.Rivals), len(old.Rivals)),
	) > 0
}
