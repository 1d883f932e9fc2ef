package decode

import (
	"errors"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestCopyRows(t *testing.T) {
	format := NewCopy(testCatalog().Tables[0])
	if want := []string{"id", "title"}; !slices.Equal(format.Columns, want) {
		t.Errorf("Columns = %q, want %q", format.Columns, want)
	}
	got, err := format.Rows("1\t\\N\n2\t\n3\t\\\\N\\t\\n\\\\n\n")
	want := []value.Row{job(1, value.Null), job(2, value.Text("")), job(3, value.Text("\\N\t\n\\n"))}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	for _, text := range []string{"1\n", "1\ta\tb\n"} {
		if _, err := format.Rows(text); !errors.Is(err, errMalformed) {
			t.Errorf("%q: got %v, want %v", text, err, errMalformed)
		}
	}
}

func FuzzCopy(f *testing.F) {
	f.Add("1\t\\N\n2\ta\\tb\n")
	format := NewCopy(testCatalog().Tables[0])
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := format.Rows(text)
		for _, row := range rows {
			if err := value.CheckRow(row); err != nil || row.Len() != 4 {
				t.Errorf("the row %q is malformed: %v", row, err)
			}
		}
	})
}
