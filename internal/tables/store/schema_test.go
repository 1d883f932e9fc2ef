package store

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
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

// defaulting gives a catalog with an added column, and an enum of some labels.
func defaulting(t value.Type, missing string, labels ...string) []entry.Op {
	c := documents(1)
	c.Enums = []*catalog.Enum{{Schema: "public", Name: "mood", Labels: labels}}
	c.Tables[0].Publication = "1"
	c.Tables[0].Columns = append(c.Tables[0].Columns, &catalog.Column{Name: "added", Type: t, Missing: &missing})
	return []entry.Op{{Kind: entry.SetCatalog, Catalog: c}}
}

func TestALostDefaultOfAnEnumIsToldFromARename(t *testing.T) {
	s, mood := documentStore(t, 1, Options{}), value.Type{Base: value.BaseEnum, Name: "public.mood"}
	commitOps(t, s, defaulting(mood, "sad", "sad", "glad")...)
	commitOps(t, s, defaulting(mood, "low", "low", "glad")...)
	commitOps(t, s, defaulting(mood, "glad", "glad", "low")...) // The labels have swapped names.
	if s.Try(defaulting(mood, "low", "glad", "low")) == nil {
		t.Error("the entry was taken to follow from the tables")
	}
}

func TestALostDefaultOfAnotherNamedTypeIsNoticed(t *testing.T) {
	s, moods := documentStore(t, 1, Options{}), value.Type{Base: value.BaseEnum, Array: true, Name: "public.mood"}
	commitOps(t, s, defaulting(moods, "{sad}", "sad", "glad")...)
	var wrong error
	if s.Try(defaulting(moods, "{glad}", "sad", "glad")) == nil {
		wrong = errors.New("old rows keep the default that was lost")
	}
	testkit.KnownBug(t, "lost-column-default", wrong)
}
