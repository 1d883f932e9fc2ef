package main

import (
	"slices"
	"testing"
)

func TestListsAreTrimmed(t *testing.T) {
	for _, c := range []struct{ args, want []string }{
		{[]string{"check", "--db", "postgres://h", "--roles", "anon, authenticated,\r"}, []string{"anon", "authenticated"}},
		{[]string{"setup", "--leave-out", " "}, []string{}},
		{[]string{"watch", "--token", "t", "SELECT 1", "--url", "ws://a , ws://b"}, []string{"ws://a", "ws://b"}},
	} {
		parsed, err := newParser(t.Context()).Parse(c.args)
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, flag := range parsed.Flags() {
			if "--"+flag.Name == c.args[len(c.args)-2] {
				got = flag.Target.Interface().([]string)
			}
		}
		if got == nil || !slices.Equal(got, c.want) {
			t.Errorf("%q gave %#v", c.args, got)
		}
	}
}
