package client

import (
	"reflect"
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

func TestChangesGoByKeyAndNotByEdit(t *testing.T) {
	row := func(id, title string) Row { return Row{Text(id), Text(title)} }
	f := &feed{places: []int{0}, rows: []Row{row("1", "a"), row("2", "b"), row("3", "c")}}
	got := f.apply([]protocol.Edit{
		{Kind: protocol.EditChange, From: 2, To: 0},
		{Kind: protocol.EditRemove, From: 1},
		{Kind: protocol.EditRemove, From: 1},
		{Kind: protocol.EditInsert, Row: row("4", "a")},
		{Kind: protocol.EditInsert, Row: row("2", "B")},
	})
	want := &RowChanges{Added: []Row{row("4", "a")}, Removed: []Row{row("1", "a")}, Changed: []ChangedRow{{row("2", "b"), row("2", "B")}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
