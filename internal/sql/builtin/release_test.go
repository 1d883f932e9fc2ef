package builtin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAgeOfAnInfinityIsRefusedBefore17(t *testing.T) {
	timestamp := value.Of(value.BaseTimestamp)
	age, err := Function("age", []value.Type{timestamp, timestamp})
	if err != nil {
		t.Fatal(err)
	}
	for release, refused := range map[int]bool{16: true, 17: false} {
		f, err := age.In(func(value.Aspects) *value.Style { return &value.Style{Release: release} })
		if err != nil {
			t.Fatal(err)
		}
		_, err = f.Eval([]value.Value{value.Infinity(value.KindTimestamp, 1), value.Infinity(value.KindTimestamp, -1)})
		if (err != nil) != refused || refused && sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
			t.Errorf("release %d gives %v", release, err)
		}
	}
}

// Each call is computed with its fix and without. The server judges the one that its release has.
func TestFixesOfMinorReleasesAreFollowed(t *testing.T) {
	o := anyReleaseOracle(t, pgtest.Start(t, "client_min_messages=error").URL())
	long := strings.Repeat("y", 2047)
	const tooLong = string(sqlerr.ProgramLimitExceeded)
	for _, c := range []struct {
		fix           value.Aspects
		declaration   string
		args          []string
		before, after string
	}{
		{value.LeastLength, "right(text, int4)", []string{"abc", "-2147483648"}, "abc", ""},
		{value.LeastLength, "right(text, int4)", []string{"abc", "-2147483647"}, "", ""},
		{value.LongestWords, "to_tsvector(text)", []string{long + " b"}, "'b':1", "'b':2 '…':1"},
		{value.LongestWords, "to_tsvector(text)", []string{long + "y b"}, "'b':1", "'b':1"},
		{value.LongestWords, "phraseto_tsquery(text)", []string{"b " + long + " c"}, "'b' <-> 'c'", "'b' <-> '…' <-> 'c'"},
		{value.LongestWords, "to_tsquery(text)", []string{"b & " + long}, "'b'", "'b' & '…'"},
		{value.LongestWords, "ts_headline(text, tsquery)", []string{"b " + long + " c", "c"}, "b  <b>c</b>", "b … <b>c</b>"},
		{value.LongestWords, "strip(tsvector)", []string{long}, tooLong, "'…'"},
		{value.LongestWords, "strip(tsvector)", []string{long + "y"}, tooLong, tooLong},
		{value.LongestWords, "numnode(tsquery)", []string{long}, tooLong, "1"},
		{value.LongestWords, "array_to_tsvector(text[])", []string{"{" + long + "}"}, string(sqlerr.FeatureNotSupported), "'…'"},
		{value.SimilarSets, "similar_to_escape(text)", []string{`[\d]%`}, `^(?:[\d]%)$`, `^(?:[\d].*)$`},
		{value.SimilarSets, "similar_to_escape(text)", []string{`[\^]_]_`}, `^(?:[\^]_].)$`, `^(?:[\^].].)$`},
		{value.SimilarSets, "similar_to_escape(text)", []string{`[^]_]_[a\d]%`}, `^(?:[^]_].[a\d].*)$`, `^(?:[^]_].[a\d].*)$`},
	} {
		for unfixed, want := range map[value.Aspects]string{c.fix: c.before, 0: c.after} {
			want = strings.ReplaceAll(want, "…", long)
			got, sql := callIn(t, &value.Style{Release: o.style.Release, Unfixed: unfixed}, c.declaration, c.args)
			if got.text() != want {
				t.Errorf("%.80s, with the aspects %d unfixed, gives %.80q", sql, unfixed, got.text())
			}
			if theirs := o.ask(sql).text(); o.style.Unfixed&c.fix == unfixed && got.code != sqlerr.FeatureNotSupported && theirs != want {
				t.Errorf("%.80s gives %.80q on the server", sql, theirs)
			}
		}
	}
}

func (a answer) text() string { return string(a.code) + strings.TrimSuffix(a.rows, "¦") }

// The comparison of cases has the server judge the one that its release has.
func TestASigmaAfterMarksAloneEndsAWordBeforeItsFix(t *testing.T) {
	for minor, want := range map[int]string{4: ".ς .ς", 6: ".σ .σ"} {
		fast := collation.Versioned(*catalog.PredefinedCollation("pg_unicode_fast"), &catalog.Catalog{Release: 18, Minor: minor})
		letters, err := collation.LettersOf(fast)
		if got := fmt.Sprint(letters.Lower(".Σ"), " ", collation.FoldingOf(fast).Lower(".Σ")); got != want || err != nil {
			t.Errorf("18.%d gives %q (%v)", minor, got, err)
		}
	}
}
