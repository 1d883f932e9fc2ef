package prefetch

import (
	"reflect"
	"testing"
)

func TestSpanCoversEveryLine(t *testing.T) {
	for _, c := range []struct {
		address, bytes uintptr
		want           Span
	}{
		{0, 100, 0},
		{0x1000, 0, 0},
		{0x1000, 1, 0x1001},
		{0x1000, 64, 0x1001},
		{0x1001, 64, 0x1002},
		{0x103f, 2, 0x1002},
		{0x1000, 1 << 40, 0x1000 + maxLines},
	} {
		if got := at(c.address, c.bytes); got != c.want {
			t.Errorf("%d bytes at %#x: got %#x, want %#x", c.bytes, c.address, got, c.want)
		}
	}
}

func TestBehindFindsAPrivateObject(t *testing.T) {
	object := new([1000]byte)
	holder := reflect.ValueOf(struct{ some, none, number any }{some: object, number: 1})
	if some, none, number := Behind(holder.Field(0)), Behind(holder.Field(1)), Behind(holder.Field(2)); some != Of(object) || none != 0 || number != 0 {
		t.Errorf("got %#x, %#x and %#x for an object at %p", some, none, number, object)
	}
}

func TestFetchingNeitherFaultsNorAllocates(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		All(nil)
		All([]Span{0, at(1, 1<<20), ^Span(0), Of[int](nil), Items([]int(nil)), Text("")})
		at(1, 1).Fetch()
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
