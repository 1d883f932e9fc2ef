package value

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// Style holds the settings that say how values are read, written and placed in time. It never
// changes once it is shared.
type Style struct {
	// Release is PostgreSQL's major version, or zero for the latest.
	Release int
	// Unfixed lists the aspects that only a later minor release than the server's has changed.
	Unfixed Aspects

	Zone  Zone
	Zones *Zones
	// OtherAbbreviations is set if timezone_abbreviations is not the default set.
	OtherAbbreviations bool

	Order     DateOrder
	Dates     DateFormat
	Intervals IntervalFormat
	// RoundedFloats have the digits that their type is sure of, plus ExtraDigits, which is not positive.
	RoundedFloats bool
	ExtraDigits   int
	EscapedBytes  bool
	NoArrayNulls  bool
	Folding       Folding

	// These say what text search and trigrams take for a word, and how they put it in lower case.
	Alphabet Alphabet
	WordCase Folding
	// These are set if the text search configuration of that name is not as PostgreSQL ships it.
	OtherSimple, OtherEnglish bool
	// UnreadEnglish is set if the stop words of that one are neither verified nor accepted.
	UnreadEnglish bool
	// SearchConfiguration is the default one, or empty for english.
	SearchConfiguration string
	// PatternLetters is the collation.Letters that like_regex follows, or empty for the simple ones.
	PatternLetters string
	// Thresholds has pg_trgm's three, or nil for its defaults.
	Thresholds *[3]float64

	// Foreign lists the locale aspects under which text is not as in C.
	Foreign Aspects
	// Unknown lists the aspects whose settings could not be read, or have a value that is not modelled.
	Unknown Aspects
}

// Plain is PostgreSQL's default style in UTC. The log and the wire are always in it.
var Plain = &Style{}

// Since reports whether values behave as they have since a release of PostgreSQL.
func (s *Style) Since(release int) bool { return s.Release == 0 || s.Release >= release }

// LongestWord is the size in bytes of the longest word that text search takes.
func (s *Style) LongestWord() int {
	if s.Unfixed&LongestWords != 0 {
		return lexeme.MaxWordBytes - 1
	}
	return lexeme.MaxWordBytes
}

// Alphabet says which characters are letters.
type Alphabet uint8

// The alphabets.
const (
	GlibcAlphabet Alphabet = iota
	ASCIIAlphabet          // that of the locales C and POSIX
	UnknownAlphabet
)

// DateOrder says how the numbers of an ambiguous date are read.
type DateOrder uint8

// The orders of DateStyle.
const (
	MDY DateOrder = iota
	DMY
	YMD
)

// DateFormat says how dates and timestamps are written.
type DateFormat uint8

// The formats of DateStyle.
const (
	ISODates DateFormat = iota
	SQLDates
	PostgresDates
	GermanDates
)

// IntervalFormat is a value of IntervalStyle.
type IntervalFormat uint8

// The values of IntervalStyle.
const (
	PostgresIntervals IntervalFormat = iota
	VerboseIntervals
	StandardIntervals
	ISOIntervals
)

// Aspects is a set of the ways in which a Style can bear on an answer.
type Aspects uint32

// The aspects.
const (
	OwnZone Aspects = 1 << iota
	NamedZones
	DateInput
	DateOutput
	IntervalInput
	IntervalOutput
	FloatOutput
	ByteaOutput
	ArrayInput
	MoneyLocale
	NumberLocale
	TimeLocale
	CITextCase
	Words
	SearchConfigurations
	DefaultSearch
	Thresholds
	PathPatterns
	// These stand for what a release of PostgreSQL has changed.
	Release16
	Release17
	Release18
	// These stand for what a minor release has changed.
	SimilarSets  // An escaped character did not count as the first of a set in SIMILAR TO.
	LoneSigmas   // Under PG_UNICODE_FAST, a sigma ended a word if only marks came before it.
	LongestWords // Words of text search were one byte shorter.
	LeastLength  // right gave the whole text for the least integer.
)

var aspectSettings = [...]string{
	"TimeZone", "timezone_abbreviations", "DateStyle", "DateStyle", "IntervalStyle", "IntervalStyle", "extra_float_digits",
	"bytea_output", "array_nulls", "lc_monetary", "lc_numeric", "lc_time", "lc_ctype", "lc_ctype", "", "default_text_search_config",
	"a threshold of pg_trgm", "lc_ctype",
}

// Each lists the aspects one by one.
func (a Aspects) Each() (each []Aspects) {
	for ; a != 0; a &= a - 1 {
		each = append(each, a&-a)
	}
	return each
}

// Setting names the setting behind the first of the aspects.
func (a Aspects) Setting() string {
	for i, name := range aspectSettings {
		if a&(1<<i) != 0 {
			return name
		}
	}
	return ""
}

// Reading gives the aspects that bear on reading a type from text.
func Reading(t Type) (a Aspects) {
	if t.Array {
		a = ArrayInput | Release17
	}
	switch t.Base {
	case BaseTimestampTZ:
		return a | OwnZone | NamedZones | DateInput | Release17
	case BaseDate, BaseTime, BaseTimestamp:
		return a | NamedZones | DateInput | Release17
	case BaseInterval:
		return a | IntervalInput | Release17
	case BaseInt2, BaseInt4, BaseInt8, BaseNumeric:
		return a | Release16
	case BaseCIText:
		return a | CITextCase
	case BaseTSVector, BaseTSQuery:
		return a | LongestWords
	}
	if name := t.Understood(); name == LTreeType || name == LQueryType {
		return a | Release16
	}
	if bound := BoundsOf(t.Base); bound != "" {
		return a | Reading(Of(bound))
	}
	return a
}

// Writing gives the aspects that may bear on the text of some types.
func Writing(types ...Type) (a Aspects) {
	for _, t := range types {
		switch cmp.Or(BoundsOf(t.Base), t.Base) {
		case BaseTimestampTZ:
			a |= OwnZone | DateOutput
		case BaseDate, BaseTimestamp:
			a |= DateOutput
		case BaseInterval:
			a |= IntervalOutput
		case BaseFloat4, BaseFloat8:
			a |= FloatOutput
		case BaseBytea:
			a |= ByteaOutput
		case BaseRecord:
			a |= OwnZone | DateOutput | IntervalOutput | FloatOutput | ByteaOutput
		}
	}
	return a
}

// Differences describes how s differs from Plain in some aspects. Styles that behave differently in
// them have different descriptions, and it is empty if s behaves as Plain does.
func (s *Style) Differences(in Aspects) string {
	var parts []string
	note := func(aspects Aspects, differs bool, format string, args ...any) {
		if in&aspects != 0 && differs {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	ownNames := s.Since(18) && s.Zone != Zone{}
	note(OwnZone, s.Zone != Zone{}, "%v", s.Zone)
	note(NamedZones, ownNames, "names of %v", s.Zone)
	note(NamedZones, s.Zones != nil, "zones %v", s.Zones)
	note(NamedZones, s.OtherAbbreviations, "other abbreviations")
	note(DateOutput, s.Dates != ISODates, "%s", [...]string{"ISO", "SQL", "Postgres", "German"}[s.Dates])
	order := [...]string{"MDY", "DMY", "YMD"}[s.Order]
	note(DateInput, s.Order != MDY, "%s", order)
	note(DateOutput, s.Order == DMY && s.Dates != ISODates, "day first")
	note(IntervalInput, s.Intervals == StandardIntervals, "one sign")
	note(IntervalOutput, s.Intervals != PostgresIntervals, "%s", [...]string{"postgres", "postgres_verbose", "sql_standard", "iso_8601"}[s.Intervals])
	note(FloatOutput, s.RoundedFloats, "extra digits %d", s.ExtraDigits)
	note(ByteaOutput, s.EscapedBytes, "escaped bytes")
	note(ArrayInput, s.NoArrayNulls, "no array nulls")
	note(CITextCase, s.Folding != SimpleFolding, "%s case", s.Folding)
	note(Words, s.WordCase != SimpleFolding, "words in %s case", s.WordCase)
	note(Words, s.Alphabet != GlibcAlphabet, "%s letters", [...]string{"glibc's", "ASCII", "unknown"}[s.Alphabet])
	note(SearchConfigurations, s.OtherSimple, "other simple")
	note(SearchConfigurations, s.OtherEnglish, "other english")
	note(SearchConfigurations, s.UnreadEnglish, "unread english")
	note(DefaultSearch, s.SearchConfiguration != "", "search by %q", s.SearchConfiguration)
	note(PathPatterns, s.PatternLetters != "", "patterns in %s", s.PatternLetters)
	note(Thresholds, s.Thresholds != nil, "thresholds %v", s.Thresholds)
	for i, release := range []Aspects{Release16, Release17, Release18} {
		note(release, !s.Since(16+i), "before release %d", 16+i)
	}
	note(SimilarSets, s.Unfixed&SimilarSets != 0, "sets that start after escapes")
	note(LongestWords, s.Unfixed&LongestWords != 0, "words of up to %d bytes", s.LongestWord())
	note(LeastLength, s.Unfixed&LeastLength != 0, "all for the least length")
	for _, locale := range []Aspects{MoneyLocale, NumberLocale, TimeLocale} {
		note(locale, s.Foreign&locale != 0, "own %s", locale.Setting())
	}
	return strings.Join(parts, ", ")
}
