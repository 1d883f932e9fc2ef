package value

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Nodes never read their machines' zone files, which differ from each other and from the
// database's. A catalog has the database's rules, as patches to a built-in table. That table must
// never change, since stored patches refer to it.
//
// Each line has a zone's name and its periods. A period is the seconds since the start of the one
// before, an offset and an abbreviation, joined by commas. They are those of the IANA time zone
// database 2026c. A star before the name marks a second edition: 2025b with the older history that
// Debian and others include.
//
//go:embed zones.gz
var packedZones []byte

// The rules list every change in these years. Later ones repeat the year of the last 28 that has
// the same calendar.
const (
	FirstZoneYear = 1840
	LastZoneYear  = 2128
)

// ZonePeriod is a time in which a zone's clocks keep one offset and one abbreviation.
type ZonePeriod struct {
	// Start is a Unix time. It is zero for a zone's first period, which reaches back for ever.
	Start int64
	// Offset is in seconds east of UTC.
	Offset       int64
	Abbreviation string
}

type zoneRules struct {
	// id is equal for equal rules.
	id      string
	periods []ZonePeriod
}

// builtinZones has the periods of each zone as text, by its name in lower case.
var builtinZones = sync.OnceValue(func() map[string]string {
	reader, err := gzip.NewReader(bytes.NewReader(packedZones))
	if err != nil {
		panic(err)
	}
	text, err := io.ReadAll(reader)
	if err != nil {
		panic(err)
	}
	return byFirstWord(string(text))
})

// editions are the prefixes of a zone's lines in the built-in table.
var editions = []string{"", "*"}

// BuiltinZones lists the names in the built-in table, in lower case.
func BuiltinZones() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(builtinZones())), func(name string) bool { return name[0] == '*' })
}

// BuiltinEditions gives the periods of each built-in edition of a zone.
func BuiltinEditions(name string) (all [][]ZonePeriod) {
	for _, edition := range editions {
		if periods, ok := parsePeriods(strings.Fields(builtinZones()[edition+name])); ok {
			all = append(all, periods)
		}
	}
	return all
}

// PatchedPeriods gives the periods of a zone, by its name in lower case, if the table has a patch for it.
func (z *Zones) PatchedPeriods(name string) []ZonePeriod {
	if z == nil || z.patches[name] == "" {
		return nil
	}
	periods, _ := parsePeriods(patched(name, z.patches[name]))
	return periods
}

// ZonePatch describes a zone by how it differs from a built-in one: the edition, how many of its
// periods to keep at the start and at the end, and those between. It is empty if the first fits.
func ZonePatch(name string, periods []ZonePeriod) (shortest string) {
	fresh, last := make([]string, len(periods)), int64(0)
	for i, p := range periods {
		fresh[i], last = fmt.Sprintf("%d,%d,%s", p.Start-last, p.Offset, p.Abbreviation), p.Start
	}
	for i, edition := range editions {
		old := strings.Fields(builtinZones()[edition+name])
		if i == 0 && slices.Equal(old, fresh) {
			return ""
		}
		head, tail, most := 0, 0, min(len(old), len(fresh))
		for head < most && old[head] == fresh[head] {
			head++
		}
		for head+tail < most && old[len(old)-1-tail] == fresh[len(fresh)-1-tail] {
			tail++
		}
		patch := strings.TrimSpace(fmt.Sprintf("%d %d %d %s", i, head, tail, strings.Join(fresh[head:len(fresh)-tail], " ")))
		if i == 0 || len(patch) < len(shortest) {
			shortest = patch
		}
	}
	return shortest
}

// patched gives the periods of a zone as text. There are none if the patch is damaged.
func patched(name, patch string) []string {
	var edition, head, tail int
	if patch == "" {
		return strings.Fields(builtinZones()[name])
	}
	if _, err := fmt.Sscan(patch, &edition, &head, &tail); err != nil || min(edition, head, tail) < 0 || edition >= len(editions) {
		return nil
	}
	old := strings.Fields(builtinZones()[editions[edition]+name])
	if head > len(old)-tail {
		return nil
	}
	return slices.Concat(old[:head], strings.Fields(patch)[3:], old[len(old)-tail:])
}

func parsePeriods(words []string) (periods []ZonePeriod, ok bool) {
	var start int64
	for _, word := range words {
		parts := strings.SplitN(word, ",", 3)
		if len(parts) != 3 {
			return nil, false
		}
		gap, gapErr := strconv.ParseInt(parts[0], 10, 64)
		offset, offsetErr := strconv.ParseInt(parts[1], 10, 32)
		if gapErr != nil || offsetErr != nil {
			return nil, false
		}
		start += gap
		periods = append(periods, ZonePeriod{Start: start, Offset: offset, Abbreviation: parts[2]})
	}
	return periods, len(periods) > 0
}

// Zones is a database's table of time zones. Nil is the built-in one.
type Zones struct {
	id, lines string
	patches   map[string]string
	// loaded caches the rules of the zones that exist, so it is bounded.
	loaded sync.Map
}

var (
	unpatchedZones Zones
	// latestZones spares each plan a table of its own.
	latestZones atomic.Pointer[Zones]
)

// PatchedZones gives the table for some lines, each with a zone's name in lower case and its ZonePatch.
func PatchedZones(lines string) *Zones {
	if lines == "" {
		return nil
	}
	if z := latestZones.Load(); z != nil && z.lines == lines {
		return z
	}
	z := &Zones{id: digest(lines), lines: lines, patches: byFirstWord(lines)}
	latestZones.Store(z)
	return z
}

func byFirstWord(lines string) map[string]string {
	rests := map[string]string{}
	for line := range strings.Lines(lines) {
		word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		rests[word] = rest
	}
	return rests
}

func digest(text string) string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(text))) }

// String is equal for equal tables.
func (z *Zones) String() string {
	if z == nil {
		return "built in"
	}
	return z.id
}

// rules finds a zone by its name in lower case, or returns nil.
func (z *Zones) rules(name string) *zoneRules {
	if z == nil {
		z = &unpatchedZones
	}
	if rules, ok := z.loaded.Load(name); ok {
		return rules.(*zoneRules)
	}
	words := patched(name, z.patches[name])
	periods, ok := parsePeriods(words)
	if !ok || name[0] == '*' {
		return nil
	}
	rules := &zoneRules{id: name + " " + digest(strings.Join(words, " ")), periods: periods}
	z.loaded.Store(strings.Clone(name), rules)
	return rules
}

var endOfRules = time.Date(LastZoneYear+1, 1, 1, 0, 0, 0, 0, time.UTC).Unix()

// listed moves a Unix time into the years that the rules list.
func listed(unix int64) int64 {
	if unix < endOfRules {
		return unix
	}
	year := time.Unix(unix, 0).UTC().Year()
	for twin := LastZoneYear; ; twin-- {
		if days := DaysOf(year, 1, 1) - DaysOf(twin, 1, 1); days%7 == 0 && DaysInMonth(year, 2) == DaysInMonth(twin, 2) {
			return unix - days*secondsInEachDay
		}
	}
}

// at is the index of the period that holds a listed time.
func (r *zoneRules) at(unix int64) int {
	return sort.Search(len(r.periods)-1, func(i int) bool { return r.periods[i+1].Start > unix })
}

// named is the index of the last period up to i that has an abbreviation, or else of the first. It
// is -1 if there is none.
func (r *zoneRules) named(abbreviation string, i int) int {
	has := func(p ZonePeriod) bool { return strings.EqualFold(p.Abbreviation, abbreviation) }
	for ; i >= 0; i-- {
		if has(r.periods[i]) {
			return i
		}
	}
	return slices.IndexFunc(r.periods, has)
}
