package main

import (
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// AfterApply removes the spaces around the commas of each flag that is a list, and its empty items.
func (*cli) AfterApply(parsed *kong.Context) error { //nolint:unparam // kong requires the result.
	for _, flag := range parsed.Flags() {
		if list, ok := reflect.TypeAssert[*[]string](flag.Target.Addr()); ok && flag.Tag.Sep == ',' {
			for i, item := range *list {
				(*list)[i] = strings.TrimSpace(item)
			}
			*list = slices.DeleteFunc(*list, func(item string) bool { return item == "" })
		}
	}
	return nil
}
