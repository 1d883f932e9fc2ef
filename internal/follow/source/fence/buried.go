package fence

import (
	"fmt"
	"slices"
	"strings"
)

// The rows of settings have no OIDs, nor do memberships before version 16, so their dead rows can only be counted. So are those of
// later memberships and of dropped relations, since one dead row with an unknown OID, such as a temporary table's, spoils a whole catalog.
//
// A row that one stamp has and the next lacks has left a dead row. That is still there for as long as a slot keeps
// what the transactions from some ID on have deleted. A place with no more dead rows than those has hidden nothing.

// buried is a catalog.Stamp.Buried.
type buried map[string][]int64

// floorAt gives an ID that is not after that of any transaction whose changes a tick may have missed. The
// transactions before earlier had started by the tick before. It is zero if that is not known.
func floorAt(earlier uint32, running []uint32) uint32 {
	for _, id := range running {
		if earlier != 0 && int32(id-earlier) < 0 {
			earlier = id
		}
	}
	return earlier
}

// slotsSQL gives the next transaction ID, and those from which slots keep deleted rows. That of a standby can go back.
const slotsSQL = `SELECT int8in(xid8out(pg_snapshot_xmax(pg_current_snapshot()))), ARRAY(SELECT catalog_xmin FROM pg_replication_slots
	WHERE slot_type = 'logical' AND catalog_xmin IS NOT NULL AND wal_status IS DISTINCT FROM 'lost')`

// slots is the answer to slotsSQL.
type slots struct {
	next    int64
	keeping []uint32
}

func (s *slots) ask(b *batch) { b.Queue(slotsSQL).QueryRow(scan(&s.next, &s.keeping)) }

// burial is a new dead row. floor is not after the transaction that deleted it, or is zero if none such is known.
type burial struct {
	place string
	floor uint32
}

// kept gives the dead rows that were surely still there when the slots were asked, among them some new ones.
func (b buried) kept(s slots, added ...burial) buried {
	if len(b)+len(added) == 0 {
		return nil
	}
	withEpoch := func(id uint32) int64 { return s.next + int64(int32(id-uint32(s.next))) }
	kept := buried{}
	keep := func(place string, floor int64) {
		if slices.ContainsFunc(s.keeping, func(id uint32) bool { return withEpoch(id) <= floor }) {
			kept[place] = append(kept[place], floor)
		}
	}
	for place, floors := range b {
		for _, floor := range floors {
			keep(place, floor)
		}
	}
	for _, row := range added {
		if row.floor != 0 {
			keep(row.place, withEpoch(row.floor))
		}
	}
	return kept
}

// places has an item for each dead row.
func (b buried) places() (places []string) {
	for place, floors := range b {
		places = append(places, slices.Repeat([]string{place}, len(floors))...)
	}
	return places
}

// bury gives the next stamp's dead rows.
func (f *finding) bury() buried {
	var added []burial
	for _, row := range f.changes[kindRow] {
		if _, stays := f.versions[kindRow+" "+row]; !stays {
			place, _, _ := strings.Cut(row, "/")
			added = append(added, burial{place, f.floor})
		}
	}
	if f.earlier != nil {
		for id, r := range f.earlier.Relations {
			if own := (share{kindRelation, id}); f.earlier.Shares[own] != 0 && f.shares[own] == 0 {
				added = append(added, burial{fmt.Sprint("relation ", r.SchemaID, " ", r.Name), f.floor})
			}
		}
	}
	return buried(f.before.Stamp.Buried).kept(f.slots, added...)
}
