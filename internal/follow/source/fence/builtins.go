package fence

import (
	_ "embed"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
)

// builtinsText has a line for each row of sql/builtins.sql: the releases that have it, its key, its name and
// a digest of its definition. A "?" follows a release if only some of its minor releases have the row.
// TestEveryBuiltInIsListed writes it.
//
//go:embed builtins.txt
var builtinsText string

// builtin is one of PostgreSQL's own objects. digest is empty if its definition was not read.
type builtin struct {
	name, digest string
	// optional is set if a minor release added it. A database has what the release that ran initdb had, so the
	// server's version does not say whether it should be there. No query that uses such an object is served.
	optional bool
}

// listedBuiltins gives, by their keys, those that a release comes with.
func listedBuiltins(release int) map[string]builtin {
	listed := map[string]builtin{}
	for line := range strings.Lines(builtinsText) {
		words := strings.Fields(line)
		for in := range strings.SplitSeq(words[0], ",") {
			number, optional := strings.CutSuffix(in, "?")
			if number == strconv.Itoa(release) {
				listed[words[1]] = builtin{name: words[2], digest: words[3], optional: optional}
			}
		}
	}
	return listed
}

// askBuiltins gives a map that the batch fills with those that a database has. Unless all is set, it reads only the definitions that may have been edited.
func askBuiltins(statements *batch, all bool) map[string]builtin {
	present := map[string]builtin{}
	var key, name string
	var definition []byte
	statements.Queue(builtinsSQL, all).Query(forEach([]any{&key, &name, &definition}, func() {
		b := builtin{name: name}
		if definition != nil {
			b.digest = fmt.Sprintf("%08x", crc32.ChecksumIEEE(definition))
		}
		present[key] = b
	}))
	return present
}

// editedNames gives catalog.Catalog.Edited. What a vendor or a later minor release has added is not listed.
// That counts once it has been written since initdb, because it may have taken another's name.
func editedNames(listed, present map[string]builtin) (names []string) {
	for key, was := range listed {
		if _, found := present[key]; !found && !was.optional {
			names = append(names, was.name)
		}
	}
	for key, is := range present {
		if was, found := listed[key]; is.digest != "" && is.digest != was.digest {
			names = append(names, is.name)
			if found {
				names = append(names, was.name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
