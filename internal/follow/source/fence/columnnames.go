package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A column that is renamed or dropped leaves a dead row under the name that it had, and one under its number.
// Those show which names it may have taken from a query, and which names tell the decoder that a row had it.

// nameSearches bounds those of one look, since the next migration may bring more names during each.
const nameSearches = 3

// askNames also leaves the inventory the former names that still have dead rows.
func (f *finding) askNames(b *batch, h *tableHistory) {
	id, present := h.now.ID, liveNames(h.newColumns)
	names := distinct(slices.Concat(h.formerNames, columnNames(h.oldColumns), columnNames(h.newColumns)))
	b.Queue(columnNamesSQL, id, names, len(h.newColumns)) // This clears the dead rows that nobody needs.
	b.Queue(columnNamesSQL, id, names, len(h.newColumns)).QueryRow(func(row pgx.Row) error {
		var before, after int
		var counts []int
		err := row.Scan(&before, &counts, &after, &h.deadByColumn)
		h.unnamed, h.deadByName = max(before, after), map[string]int{}
		delete(f.inventory.FormerNames, id)
		for i, dead := range counts {
			h.deadByName[names[i]], h.unnamed = dead, h.unnamed-dead
			if dead > 0 && !slices.Contains(present, names[i]) {
				f.inventory.FormerNames[id] = append(f.inventory.FormerNames[id], names[i])
			}
		}
		return err
	})
}

func columnNames(columns []columnRow) (names []string) {
	for _, c := range columns {
		names = append(names, c.Name)
	}
	return names
}

// searchNames adds to the histories' former names those that no look has seen, and counts again.
func (f *finding) searchNames(ctx context.Context, conn *pgx.Conn) error {
	var found []string
	for range nameSearches {
		var unexplained []*tableHistory
		for _, h := range f.tables {
			if h.unnamed != 0 {
				unexplained = append(unexplained, h)
			}
		}
		if unexplained == nil {
			break
		}
		if err := conn.QueryRow(ctx, deadNamesSQL, unexplained[0].now.ID).Scan(&found); err != nil {
			return err
		}
		var b batch
		for _, h := range unexplained { // Partitions have the same names.
			h.formerNames = distinct(slices.Concat(h.formerNames, found))
			f.askNames(&b, h)
		}
		f.slots.ask(&b)
		if err := b.send(ctx, conn); err != nil {
			return err
		}
	}
	return nil
}

// droppedPlace is followed by a dropped column's last name, in an inventory's Replaced.
func droppedPlace(table uint32, column int) string { return fmt.Sprint(table, " ", column, " ") }

// droppedNames gives those of the columns that went between two looks, as the first saw them.
func droppedNames(old, now []columnRow) map[int]string {
	names := map[int]string{}
	for i := range min(len(old), len(now)) {
		if !old[i].Dropped && now[i].Dropped {
			names[i] = old[i].Name
		}
	}
	return names
}

// noteLastNames needs the slots from after the dead rows were counted, so that those which are kept were among them.
func (f *finding) noteLastNames() {
	kept := f.earlier.Replaced.kept(f.slots)
	byPlace := map[string]string{}
	for place := range kept {
		if words := strings.SplitAfterN(place, " ", 3); len(words) == 3 {
			byPlace[words[0]+words[1]] = words[2]
		}
	}
	for _, h := range f.tables {
		h.lastNames = droppedNames(h.oldColumns, h.newColumns)
		for i := range h.oldColumns {
			if name, found := byPlace[droppedPlace(h.now.ID, i)]; found {
				h.lastNames[i] = name
			}
		}
	}
}

// ownNames gives a catalog.Rows.OwnNames, for its Earlier. The history may be nil.
//
// A column that has had another name has a dead row too many under its number, and a name that another has had has one too many itself.
func (h *tableHistory) ownNames(earlier []uint32) map[int]string {
	if h == nil || h.deadByColumn == nil {
		return nil
	}
	sent := func(column int) bool { return column >= len(earlier) || earlier[column] != 0 }
	older := map[string]int{}
	for i, name := range h.lastNames {
		if !sent(i) {
			older[name]++
		}
	}
	own, present := map[int]string{}, liveNames(h.newColumns)
	for i, c := range h.newColumns {
		name, went := h.lastNames[i]
		switch {
		case went && sent(i) && h.deadByColumn[i] == 1 && h.deadByName[name] == older[name]+1 && !slices.Contains(present, name):
			own[i] = name
		case i >= len(earlier) && !c.Dropped && h.deadByColumn[i] == 0 && h.deadByName[c.Name] == older[c.Name]:
			own[i] = c.Name
		}
	}
	return own
}
