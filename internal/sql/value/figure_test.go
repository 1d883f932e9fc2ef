package value

import (
	"reflect"
	"testing"
)

// What PostGIS makes of such texts is in follow/source/testdata/answers/installed/areas.sql.
func FuzzAFigureIsReadBackFromItsValue(f *testing.F) {
	for _, text := range []string{"POINT EMPTY", "SRID=4326;GEOMETRYCOLLECTION(POINT(1 2),MULTIPOINT(5 6,(7 8)),MULTIPOLYGON(((0 0,1 0,1 1,0 0))))"} {
		figure, err := ParseFigure(text)
		if err != nil {
			f.Fatal(err)
		}
		for _, whole := range []string{text, figure.Value().Str()} {
			for end := len(whole); end >= 0; end -= 1 + len(whole)/40 {
				f.Add(whole[:end])
			}
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		figure, err := ParseFigure(text)
		if err != nil {
			return
		}
		if again, err := ParseFigure(figure.Value().Str()); err != nil || !reflect.DeepEqual(again, figure) {
			t.Errorf("%+v came back as %+v, %v", figure, again, err)
		}
	})
}
