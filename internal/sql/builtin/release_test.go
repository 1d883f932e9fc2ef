package builtin

import (
	"testing"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAgeOfAnInfinityIsRefusedBefore17(t *testing.T) {
	timestamp := value.Of(value.BaseTimestamp)
	age, err := Function("age", []value.Type{timestamp, timestamp})
	if err != nil {
		t.Fatal(err)
	}
	for release, refused := range map[int]bool{16: true, 17: false} {
		f, err := age.In(func(value.Aspects) *value.Style { return &value.Style{Release: release} })
		if err != nil {
			t.Fatal(err)
		}
		_, err = f.Eval([]value.Value{value.Infinity(value.KindTimestamp, 1), value.Infinity(value.KindTimestamp, -1)})
		if (err != nil) != refused || refused && sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
			t.Errorf("release %d gives %v", release, err)
		}
	}
}
