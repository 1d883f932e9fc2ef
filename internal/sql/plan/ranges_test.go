package plan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func showRanges(ranges []access.Range) string {
	var all []string
	for _, r := range ranges {
		var terms []string
		for _, e := range r.Equal {
			terms = append(terms, fmt.Sprintf("%c=%d", 'a'+e.Column, e.Value.Int()))
		}
		if s := r.Span; s != nil {
			less := map[bool]string{false: "<=", true: "<"}
			terms = append(terms, fmt.Sprintf("%d%s%c%s%d", s.Low.Int(), less[s.ExcludeLow], 'a'+s.Column, less[s.ExcludeHigh], s.High.Int()))
		}
		all = append(all, "["+strings.Join(terms, " ")+"]")
	}
	return strings.Join(all, "")
}

func TestRanges(t *testing.T) {
	number := func(n int) Expr { return &Const{value.Int(int64(n))} }
	null := &Const{}
	key := func(column int, numbers ...int) Key {
		k := Key{Column: column}
		for _, n := range numbers {
			k.Values = append(k.Values, number(n))
		}
		return k
	}
	keys := func(keys ...Key) Probe { return Probe{Keys: keys} }
	span := func(low, high int, exclude bool) *Span {
		return &Span{Low: number(low), High: number(high), ExcludeLow: exclude, ExcludeHigh: exclude}
	}
	echo := func(args ...Expr) *Apply { return &Apply{Args: args} }
	source := func(_ *Subplan, args []value.Value) ([]value.Value, error) { return args, nil }
	for name, c := range map[string]struct {
		probes []Probe
		want   string
	}{
		"no probe":         {nil, ""},
		"whole table":      {[]Probe{keys(key(0, 1)), {}}, "[]"},
		"product":          {[]Probe{keys(key(1, 4, 3, 4), key(0, 2, 1))}, "[a=1 b=3][a=1 b=4][a=2 b=3][a=2 b=4]"},
		"intersection":     {[]Probe{keys(key(0, 1, 2), Key{From: echo(number(2), null, number(3))})}, "[a=2]"},
		"array":            {[]Probe{keys(Key{Array: &Const{value.Array([]value.Value{value.Int(7), value.Null})}}), keys(Key{Array: null})}, "[a=7]"},
		"contradictions":   {[]Probe{keys(key(0, 1), key(0, 2)), {Span: span(2, 2, true)}, {Span: &Span{Low: null}}}, ""},
		"span on a key":    {[]Probe{{Keys: []Key{key(0, 1, 2, 3)}, Span: span(1, 3, true)}}, "[a=2]"},
		"contained keys":   {[]Probe{keys(key(0, 1, 2), key(1, 5)), keys(key(0, 2)), keys(key(0, 2))}, "[a=1 b=5][a=2]"},
		"contained spans":  {[]Probe{{Span: span(1, 5, true)}, {Span: span(1, 5, false)}, {Span: span(1, 5, false)}, keys(key(0, 5, 6))}, "[1<=a<=5][a=6]"},
		"overlapping span": {[]Probe{{Span: span(1, 5, false)}, {Span: span(2, 6, false)}}, "[1<=a<=5][2<=a<=6]"},
		"guards":           {[]Probe{{When: null}, {Given: []Apply{*echo()}}, {When: &Const{value.True}, Given: []Apply{*echo(number(1))}, Keys: []Key{key(0, 1)}}}, "[a=1]"},
	} {
		if ranges, err := Ranges(&Env{}, c.probes, source); err != nil || showRanges(ranges) != c.want {
			t.Errorf("%s: got %s (%v), want %s", name, showRanges(ranges), err, c.want)
		}
	}

	many := make([]int, 2*maxProduct)
	for i := range many {
		many[i] = i
	}
	ranges, err := Ranges(&Env{}, []Probe{keys(key(0, 1, 2), key(1, many...), key(2, 9))}, source)
	if err != nil || len(ranges) != len(many) || showRanges(ranges[:1]) != "[b=0 c=9]" {
		t.Errorf("a large product gave %d ranges (%v)", len(ranges), err)
	}
}

func TestAPointIsWhatTheGeneralWayGives(t *testing.T) {
	args := []value.Value{value.Int(1), value.Int(2), value.Text("a"), value.Null, value.Failed(errors.New("one")), value.Failed(errors.New("two"))}
	r, points := rand.New(rand.NewPCG(1, 2)), 0
	rarely := func() bool { return r.IntN(8) == 0 }
	arg := func() Expr { return &Arg{Index: r.IntN(len(args))} }
	source := func(*Subplan, []value.Value) ([]value.Value, error) { return nil, nil }
	for range 5000 {
		var probe Probe
		for range r.IntN(maxPointKeys + 2) {
			key := Key{Column: r.IntN(4), Values: []Expr{arg()}, Null: rarely()}
			if rarely() {
				key.Values = append(key.Values, arg())
			}
			probe.Keys = append(probe.Keys, key)
		}
		if rarely() {
			probe.When = &Const{value.False}
		}
		if rarely() {
			probe.Given = []Apply{{}}
		}
		if rarely() {
			probe.Span = &Span{Column: 5, Low: arg()}
		}
		got, gotErr := Ranges(&Env{Args: args}, []Probe{probe}, source)
		want, wantErr := rangesOfGrids(&Env{Args: args}, []Probe{probe}, source)
		if fmt.Sprint(gotErr) != fmt.Sprint(wantErr) || !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v gave %v (%v), and the general way %v (%v)", probe, got, gotErr, want, wantErr)
		}
		if probe.isPoint() && len(got) > 0 {
			points++
		}
	}
	if points == 0 {
		t.Error("no probe was a point")
	}
}
