package builtin

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestSplitAgreesWithPackageStrings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int) string {
		var text strings.Builder
		for range n {
			text.WriteString([]string{"a", "ab", strings.Repeat("a", 20), strings.Repeat("ab", 10)}[random.IntN(4)])
		}
		return text.String()
	}
	for range 2000 {
		text, separator := draw(40), draw(3)
		if got, want := slices.Collect(split(text, separator)), strings.Split(text, separator); !slices.Equal(got, want) {
			t.Fatalf("%q at %q gives %q, want %q", text, separator, got, want)
		}
	}
}

// The last letters have the rolling hash that eight a's have in package strings, which then takes hours.
func TestSearchEndsWhateverTheHash(t *testing.T) {
	text, part := strings.Repeat("a", 8<<20), strings.Repeat("a", 4<<20)+"gmecabry"
	if v, err := evaluate(t, "strpos(text, text)", text, part); err != nil || v.Int() != 0 {
		t.Errorf("got %v, %v", v, err)
	}
}

func TestWindowFunctionStopsWhenItsWorkIsRefused(t *testing.T) {
	numeric := value.Of(value.BaseNumeric)
	stddev, err := LookupAggregate("stddev", []value.Type{numeric})
	if err != nil {
		t.Fatal(err)
	}
	huge, _ := value.Parse(numeric, "1e10000")
	inputs := slices.Repeat([][]value.Value{{value.Numeric(1, 0)}}, 1000)
	inputs[0] = []value.Value{huge}
	spent, errSpent := 0, errors.New("spent")
	_, err = stddev.Over(DefaultFrame, false).Eval(inputs, make([]bool, len(inputs)), func(work, kept int) error {
		if spent += work + kept; spent > 50_000 {
			return errSpent
		}
		return nil
	})
	if !errors.Is(err, errSpent) || spent > 70_000 {
		t.Errorf("got %v after %d bytes", err, spent)
	}
}
