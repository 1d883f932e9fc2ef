package store

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestOldRowsDoNotKeepADefaultThatTheDatabaseLost(t *testing.T) {
	s := documentStore(t, 1, Options{})
	commitOps(t, s, insert(document(1, 0, value.Null)))
	adding := func(missing string) []entry.Op {
		c := documents(1)
		c.Tables[0].Publication = "1"
		c.Tables[0].Columns = append(c.Tables[0].Columns, &catalog.Column{Name: "at", Type: value.Of(value.BaseTimestampTZ), Missing: &missing})
		return []entry.Op{{Kind: entry.SetCatalog, Catalog: c}}
	}
	commitOps(t, s, adding("2020-01-01 00:00:00+00")...)
	commitOps(t, s, adding("2020-01-01 09:00:00+09")...)
	if _, err := s.Apply(&entry.Entry{Position: s.Head() + 1, Ops: adding("2021-01-01 00:00:00+00")}); err == nil {
		t.Error("the entry was taken to follow from the tables")
	}
}
