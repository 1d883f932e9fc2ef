package main

import (
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// BeforeApply looks for a flag that takes one value and is given several, of which kong keeps one. Scripts
// override their defaults so, and get a warning. But one that says who gets in is refused.
func (*cli) BeforeApply(parsed *kong.Context) error {
	given := map[*kong.Flag]int{}
	for _, step := range parsed.Path {
		if flag := step.Flag; flag != nil && !step.Resolved {
			given[flag]++
			switch value := parsed.FlagValue(flag); {
			case flag.IsMap() && given[flag] > reflect.ValueOf(value).Len():
				return fmt.Errorf("--%s is given twice for one name", flag.Name)
			case given[flag] == 1 || flag.IsMap() || flag.IsBool() || flag.Target.Kind() == reflect.Slice && flag.Tag.Type != "filecontent":
			case flag.Group != nil && flag.Group.Key == "Tokens":
				return fmt.Errorf("--%s is given twice, and takes one value: list further issuers in --issuers", flag.Name)
			case flag.Name == "claim":
				return fmt.Errorf("--%s is given twice, and takes one value", flag.Name)
			case strings.HasPrefix(flag.Tag.Type, "existing"):
				slog.Warn("a flag that takes one path is given twice, so only the first counts", "flag", flag.Name)
			default:
				slog.Warn("a flag that takes one value is given twice, so only the last counts", "flag", flag.Name)
			}
		}
	}
	return nil
}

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
