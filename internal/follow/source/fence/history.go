package fence

import (
	"cmp"

	"github.com/jackc/pgx/v5/pgtype"
)

// A row with a new version may have had any value in between, as after REVOKE and GRANT. But the slot keeps the versions
// that the reader has not yet answered for, and they can be counted. A row that was updated once has had only the two
// values that were seen. This file judges such counts, and does no I/O. journal/harmless-migrations.md has the assumptions.

// answer says what something did between two looks. The lesser of two holds for both together.
type answer uint8

const (
	// unknown is for what may have had any third state, and for all that nobody has judged.
	unknown answer = iota
	// changed is for what went straight from the state that one look saw to that of the next.
	changed
	unchanged
)

// RowVersion is one version of a row of PostgreSQL's catalogs.
type RowVersion struct {
	// At is where it is in CatalogFile, and Version its part of a digest in sql/versions.sql.
	At          pgtype.TID
	CatalogFile uint32
	Version     int64
}

// rowHistory is a row's versions at two looks, and at most how many updates lie between. That is zero if it is not known.
type rowHistory struct {
	catalog  string
	old, now RowVersion
	updates  int
	// newFiles counts those of them that are known only to have given a table another file.
	newFiles int
	// lone is set if one transaction made them all, and what held inside it is of no account.
	lone bool
}

// judge takes the number of updates that are known to have changed only what the descriptions show.
func (h rowHistory) judge(explained int) answer {
	switch {
	case h.old.At.Valid && h.old.Version == h.now.Version:
		return unchanged
	case h.updates < 1 || h.updates > 1+explained+h.newFiles && !h.lone:
		return unknown
	}
	return changed
}

// tableHistory is what a look has found out about a changed table or view that the last look saw in the same place.
type tableHistory struct {
	old, now relation
	row      rowHistory
	// columns has an item for each of oldColumns.
	oldColumns, newColumns []columnRow
	columns                []rowHistory
	// formerNames are those that its columns have had, apart from at the two looks.
	formerNames []string
	// These count its columns' dead rows: by number, under each name that they are known to have had, and under any other.
	// They are counted only if a column is new or has changed.
	deadByColumn []int
	deadByName   map[string]int
	unnamed      int
	// lastNames has a name of each dropped column under which it surely has a dead row.
	lastNames map[int]string
	// rest is how its digest has changed, apart from its own row, its columns and its new empty partitions.
	rest int64
}

// tableVerdict is what follows from a tableHistory. doubted counts only if answer is changed.
type tableVerdict struct {
	answer answer
	// doubted lists the names that may have stood for something that neither description shows.
	doubted []string
	// sameValues is set if no rewrite can have given the rows new values in the columns that they had and still have, however often the
	// table's own row was updated.
	sameValues bool
}

func (h *tableHistory) judge() tableVerdict {
	v := tableVerdict{sameValues: h.rest == 0 && h.unnamed == 0 && !h.mayBeRecomputed()}
	if !v.sameValues || h.row.judge(knownUpdates(h.old, h.now)) == unknown {
		return v
	}
	v.answer = changed
	for i, was := range h.oldColumns {
		is, explained := h.newColumns[i], 0
		if is.Dropped && was.HasDefault { // The default goes first.
			explained++
		}
		if h.columns[i].judge(explained) == unknown {
			v.doubted = append(v.doubted, liveNames([]columnRow{was, is})...)
		}
	}
	for _, c := range h.newColumns[len(h.oldColumns):] {
		if c.Dropped { // It was in whole rows for a while.
			v.doubted = append(v.doubted, c.Name)
		}
	}
	for _, name := range h.formerNames {
		if h.deadByName[name] > 0 { // That may be a newer one than was accounted for.
			v.doubted = append(v.doubted, name)
		}
	}
	return v
}

// mayBeRecomputed reports whether a rewrite may have given rows new values in a column that stays, which changes that column. One that only puts
// a column's default into the older rows forgets that in one update. A change of type makes a second.
func (h *tableHistory) mayBeRecomputed() bool {
	if h.old.File == h.now.File {
		return false
	}
	for i, was := range h.oldColumns {
		is, column := h.newColumns[i], h.columns[i].judge(0)
		forgot := column == changed && was.HasMissing && !is.HasMissing
		if column != unchanged && !forgot && !is.Dropped {
			return true
		}
	}
	return false
}

func liveNames(columns []columnRow) (names []string) {
	for _, c := range columns {
		if !c.Dropped {
			names = append(names, c.Name)
		}
	}
	return names
}

// knownUpdates counts the updates of a table's row that its fields account for. PostgreSQL makes one for each new column,
// and changes each of the other fields in an update that changes nothing else. VACUUM clears the flags in place.
func knownUpdates(old, now relation) int {
	updates := now.Columns - old.Columns
	for _, differs := range []bool{
		old.Checks != now.Checks, !old.HasTriggers && now.HasTriggers, !old.HasHeirs && now.HasHeirs,
		!old.HasToast && now.HasToast && old.File == now.File,
	} {
		if differs {
			updates++
		}
	}
	return updates
}

// presetHistory is what a look has found out about a row of settings. Either end is nil if the row was not there.
type presetHistory struct {
	old, now *preset
	row      rowHistory
	// first is set for a new row that had no predecessor.
	first bool
}

// judge answers for the settings that a plan could read. The descriptions cannot vouch for a change of those.
func (h *presetHistory) judge() answer {
	switch {
	case h.row.lone && cmp.Or(h.old, &preset{}).Bearing == cmp.Or(h.now, &preset{}).Bearing:
		return unchanged
	case h.now == nil:
		return unknown
	case h.old == nil && h.first && h.now.Bearing == "":
		return unchanged
	case h.old == nil || h.old.Bearing != h.now.Bearing || h.row.judge(0) == unknown:
		return unknown
	}
	return unchanged
}
