package collation

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// words draws short texts from small alphabets, so that many tie at the first levels.
func words(count int) (texts []string) {
	alphabets := []string{
		"aAbB -_.,1", "1é- $2a", "日本1 a😀", "lL·и\u0306 1", "aAáÁàâäåæeéÉ", "cChHčdDzZžsSßlL·nNñyY", "oOöøőuUüvVwWiIıİþ", "01 9-+/$%#(!'\"&@\t~²½",
		"ae\u0301\u0308\u0323z", "еЕёиИй\u0306яαΆσς", "あアかがー日本語中한글가", "😀🎉❤\ufe0f\u200d✓€→a1",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		alphabet, text := []rune(alphabets[random.IntN(len(alphabets))]), ""
		for range random.IntN(7) {
			text += string(alphabet[random.IntN(len(alphabet))])
		}
		texts = append(texts, text)
	}
	return texts
}

func TestOrderMatchesPostgres(t *testing.T) {
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	collations := []catalog.Collation{{Provider: "libc", Locale: "en_US.UTF-8"}, {Provider: "libc", Locale: "sv_SE.UTF-8"}}
	for _, locale := range []string{"und", "en-US", "de-DE", "fr", "es-MX", "sv", "cs", "pl", "hu", "tr", "fi", "nb"} {
		collations = append(collations, catalog.Collation{Provider: "icu", Locale: locale})
	}
	var version string
	if err := conn.QueryRow(t.Context(), "SELECT coalesce(max(collversion), '') FROM pg_collation WHERE collname = 'und-x-icu'").Scan(&version); err != nil {
		t.Fatal(err)
	}
	for _, c := range collations {
		c.Version = version
		t.Run(c.Provider+" "+c.Locale, func(t *testing.T) {
			key, err := Order(c)
			if err != nil && c.Provider == "libc" {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			name := `"test ` + c.Provider + c.Locale + `"`
			if _, err := conn.Exec(t.Context(), "CREATE COLLATION "+name+" (provider = "+c.Provider+", locale = '"+c.Locale+"')"); err != nil {
				t.Skipf("this PostgreSQL lacks the collation: %v", err)
			}
			var sorted []string
			if err := conn.QueryRow(t.Context(), "SELECT array_agg(w ORDER BY w COLLATE "+name+") FROM unnest($1::text[]) w", words(20000)).Scan(&sorted); err != nil {
				t.Fatal(err)
			}
			expectAscending(t, key, slices.Compact(sorted))
		})
	}
}

func expectAscending(t *testing.T, key KeyFunc, sorted []string) {
	t.Helper()
	var lastKey []byte
	last, wrong, refused := "", 0, 0
	for _, text := range sorted {
		k, err := key(nil, text)
		if err != nil {
			refused++
			continue
		}
		if bytes.Compare(lastKey, k) >= 0 {
			if wrong++; wrong <= 3 {
				t.Errorf("%+q must come before %+q", last, text)
			}
		}
		last, lastKey = text, k
	}
	if t.Logf("%d texts, %d out of order, %d refused", len(sorted), wrong, refused); refused > len(sorted)/20 {
		t.Error("too many texts were refused")
	}
}

func TestICUOrder(t *testing.T) {
	for locale, sorted := range map[string][]string{
		"en-US": {"", " a", "_a", "-a", "😀", "10", "2", "a", "A", "ä", "ab", "b", "z"},
		"sv-SE": {"a", "z", "å", "ä", "ö"},
		"cs":    {"c", "cz", "h", "ch", "i"},
	} {
		key, err := Order(catalog.Collation{Provider: "icu", Locale: locale})
		if err != nil {
			t.Fatal(err)
		}
		expectAscending(t, key, sorted)
	}
}

// Each order is that of the release's own library. A character that it lacks comes last.
func TestICUOrderFollowsTheRelease(t *testing.T) {
	for version, sorted := range map[string][]string{
		"153.120":    {"O'Connor", "O'Shea", "O’Brien", "O’Neill"},
		"153.120.73": {"O’Brien", "O'Connor", "O’Neill", "O'Shea"},
		"153.80":     {"😀", "a", "🥰", "🥱", "🥲", "🫠"},
		"153.97":     {"🥰", "🥱", "a", "🥲", "🫠"},
		"153.14":     {"🥲", "a", "🫠"},
		"153.112":    {"🫠", "a", "🫨"},
		"153.128":    {"\U0001fae9", "a", "\U0001faea"},
		"153.121":    {"O’Brien", "O'Connor", "O’Neill", "O'Shea"},
		"153.136":    {"O’Brien", "O'Connor", "O’Neill", "O'Shea"},
	} {
		key, err := Order(catalog.Collation{Provider: "icu", Locale: "en", Version: version})
		if err != nil {
			t.Fatal(err)
		}
		expectAscending(t, key, sorted)
	}
}

func TestOnlyCharactersWhosePlaceIsNotKnownAreRefused(t *testing.T) {
	icu := func(version string) KeyFunc {
		key, err := Order(catalog.Collation{Provider: "icu", Locale: "en", Version: version, Trusted: true})
		testkit.Check(t, err)
		return key
	}
	libc := func(locale, database string) KeyFunc {
		key, err := acrossReleases(icu(""), locale, database, "2.36", func(r rune) bool { return r == '🫠' })
		testkit.Check(t, err)
		return key
	}
	for name, c := range map[string]struct {
		key              KeyFunc
		ordered, refused string
	}{
		"ICU 50":            {icu("58.0.6.50"), "O'Brien", "é"},
		"ICU 63":            {icu("153.88"), "O’Brien 日本 😀", "🥰"},
		"a later ICU":       {icu("153.144"), "O’Brien 日本 🫠 \ue000", "\U0001fadd"},
		"Swedish, of 2.31":  {libc("sv_SE.UTF-8", "2.31"), "Åsa Vall", "Wall"},
		"Swedish, of 2.41":  {libc("sv_SE.UTF-8", "2.41"), "Wall 🫠", ""},
		"English, of 2.28":  {libc("en_US.UTF-8", "2.28"), "Wall 🫠", ""},
		"a glibc past 2.43": {libc("en_US.UTF-8", "2.44"), "Wall", "🫠"},
	} {
		if _, err := c.key(nil, c.ordered); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := c.key(nil, c.refused); c.refused != "" && (err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported) {
			t.Errorf("%s: %+q gave %v", name, c.refused, err)
		}
	}
	if _, err := acrossReleases(icu(""), "lv_LV.UTF-8", "2.41", "2.36", nil); err == nil {
		t.Error("Latvian is ordered across the release that changed it")
	}
}

// PostgreSQL's citext compares what lower gives.
func TestCaseFollowsTheLibrarysUnicode(t *testing.T) {
	for c, want := range map[catalog.Collation]string{
		{Provider: "builtin", Version: "17.0"}:   "ა ꟈ Ɤ ꟎",
		{Provider: "builtin", Version: "18.0"}:   "ა ꟈ ɤ ꟎",
		{Provider: "libc", Version: "2.28"}:      "ა Ꟈ Ɤ ꟎",
		{Provider: "libc", Version: "2.31.12"}:   "ა Ꟈ Ɤ ꟎",
		{Provider: "libc", Version: "2.41"}:      "ა ꟈ ɤ ꟎",
		{Provider: "libc", Version: "2.43"}:      "ა ꟈ ɤ ꟏",
		{Provider: "icu", Version: "153.80"}:     "Ა Ꟈ Ɤ ꟎",
		{Provider: "icu", Version: "153.14"}:     "ა ꟈ Ɤ ꟎",
		{Provider: "icu", Version: "153.120.73"}: "ა ꟈ Ɤ ꟎",
		{Provider: "icu", Version: "153.136"}:    "ა ꟈ ɤ ꟏",
	} {
		const capitals = "\u1c90 \ua7c7 \ua7cb \ua7ce"
		c.Locale = "en_US.UTF-8"
		letters, err := LettersOf(c)
		testkit.Check(t, err)
		if lower, folded := letters.Lower(capitals), FoldingOf(c).CIText(capitals).Folded(); lower != want || folded != want {
			t.Errorf("%v: lower gives %+q and citext %+q, want %+q", c, lower, folded, want)
		}
	}
}

// libraries starts PostgreSQL, and gives the collations of its own and of ICU that it has, by their names.
func libraries(t *testing.T) (*pgx.Conn, map[string]catalog.Collation) {
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	var cat catalog.Catalog
	testkit.Check(t, conn.QueryRow(t.Context(), `SELECT current_setting('server_version_num')::int / 10000, current_setting('server_version_num')::int % 10000,
		coalesce(max(collversion), '') FROM pg_collation WHERE collname = 'und-x-icu'`).Scan(&cat.Release, &cat.Minor, &cat.ICU))
	collations := map[string]catalog.Collation{}
	if cat.Release >= 17 {
		collations["pg_c_utf8"] = Versioned(catalog.Collation{Provider: "builtin", Locale: "C.UTF-8"}, &cat)
	}
	if cat.Release >= 18 {
		collations["pg_unicode_fast"] = Versioned(catalog.Collation{Provider: "builtin", Locale: "PG_UNICODE_FAST"}, &cat)
	}
	if cat.ICU != "" {
		collations["und-x-icu"] = Versioned(catalog.Collation{Provider: "icu", Locale: "und"}, &cat)
	}
	return conn, collations
}

func TestCasesMatchPostgres(t *testing.T) {
	conn, collations := libraries(t)
	for name, c := range collations {
		var all, lower, upper string
		if err := conn.QueryRow(t.Context(), `SELECT s, lower(s), upper(s) FROM (SELECT string_agg(chr(i), ' ') || U&' \A7CB\03A3 \A7CD\03A3\A7CC' COLLATE "`+name+`"
			FROM generate_series(33, 130000) i WHERE i NOT BETWEEN 55296 AND 57343) x (s)`).Scan(&all, &lower, &upper); err != nil {
			t.Fatal(err)
		}
		if letters, err := LettersOf(c); err != nil || letters.Lower(all) != lower || letters.Upper(all) != upper {
			t.Errorf("the rules %s change case unlike %s (%v)", letters, name, err)
		}
	}
}

func TestInitcapFindsPostgresWordsAtEveryCharacter(t *testing.T) {
	conn, collations := libraries(t)
	for name, c := range collations {
		var texts, want []string
		testkit.Check(t, conn.QueryRow(t.Context(), `SELECT array_agg(s), array_agg(initcap(s COLLATE "`+name+`"))
			FROM generate_series(1, 131100) i, concat('a', chr(CASE WHEN i BETWEEN 55296 AND 57343 THEN 32 ELSE i END), 'b') w, concat(w, ' ', substr(w, 2)) s`).Scan(&texts, &want))
		letters, err := LettersOf(c)
		testkit.Check(t, err)
		var wrong []string
		for i, text := range texts {
			if letters.Title(text) != want[i] {
				wrong = append(wrong, want[i])
			}
		}
		if len(wrong) > 0 {
			t.Errorf("the rules %s miss %d answers of %s, such as %+q", letters, len(wrong), name, wrong[:min(len(wrong), 12)])
		}
	}
}

func TestEachReleaseOfICUHasItsWords(t *testing.T) {
	for c, want := range map[catalog.Collation]string{
		{Locale: "en", Version: "153.112"}:    "A:b C@D",
		{Locale: "en", Version: "153.120"}:    "A:B C@d",
		{Locale: "sv", Version: "153.120"}:    "A:b C@d",
		{Locale: "en", Version: "153.120.73"}: "A:B C@D",
		{Locale: "en", Version: "153.136"}:    "A:b C@D",
	} {
		c.Provider = "icu"
		if letters, err := LettersOf(c); err != nil || letters.Title("a:b c@d") != want {
			t.Errorf("%v gives %q, %v", c, letters.Title("a:b c@d"), err)
		}
	}
}

func TestWordsOfInitcap(t *testing.T) {
	for letters, want := range map[Letters]string{Simple: "A\u093fb A٣b", Builtin: "A\u093fb A٣B"} {
		if got := letters.Title("a\u093fb a٣b"); got != want {
			t.Errorf("%s gives %+q, want %+q", letters, got, want)
		}
	}
}

func TestUnmatchedOrdersAreRefused(t *testing.T) {
	for _, c := range []catalog.Collation{
		{Provider: "icu", Locale: "en-u-kf-upper"}, {Provider: "icu", Locale: "de@collation=phonebook"}, {Provider: "icu", Locale: "fr-CA"},
		{Provider: "icu", Locale: "ru-RU"}, {Provider: "icu", Locale: "xx"}, {Provider: "libc", Locale: "xx_XX.UTF-8"}, {Provider: "libc", Locale: "/tmp/x"},
	} {
		if _, err := Order(c); err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
			t.Errorf("%v gave %v", c, err)
		}
	}
}

func TestAnotherCLibraryIsRefused(t *testing.T) {
	for glibc, refused := range map[string]bool{"2.17": true, "2.26-59.amzn2": true, "none": true, "1539.5,1539.5": true, "2.28": false, "2.41": false, "": false} {
		if err := CheckLibrary(catalog.Collation{Provider: "libc", Locale: "en_US.UTF-8"}, glibc); (err != nil) != refused {
			t.Errorf("with glibc %q, got %v", glibc, err)
		}
		if err := CheckLibrary(catalog.Collation{Provider: "libc", Locale: "C.UTF-8"}, glibc); err != nil {
			t.Errorf("with glibc %q, the order of bytes gives %v", glibc, err)
		}
	}
}

func TestAFinalSigmaIsFoundAtAnyPlace(t *testing.T) {
	for n := range 600 {
		if before := strings.Repeat(" ", n); Full.Lower(before+"ΟΣ ΟΣΟ") != before+"ος οσο" {
			t.Fatalf("after %d bytes, got %q", n, Full.Lower(before + "ΟΣ ΟΣΟ")[n:])
		}
	}
}

func TestASigmaIsFinalAsInPostgres(t *testing.T) {
	conn, collations := libraries(t)
	for name, c := range collations {
		for _, s := range []string{"ΟΔΟΣ.ΑΘΗΝΑ", "Σ", ".Σ", "'.Σ Α", " .Σ", ".ΣΑ", "ΑΣ'Α", "ʰΣ", "ΑʰΣ", "ΑΣʰ", "Α.Σ", "ΣΣ ΣΣΣ", "ΑΣ" + strings.Repeat(".", 40) + "Α"} {
			var lower, title string
			if err := conn.QueryRow(t.Context(), `SELECT lower(s), initcap(s) FROM (SELECT $1::text COLLATE "`+name+`") x (s)`, s).Scan(&lower, &title); err != nil {
				t.Fatal(err)
			}
			if letters, err := LettersOf(c); err != nil || letters.Lower(s) != lower || letters.Title(s) != title {
				t.Errorf("under %s, %s gives %s and %s, want %s and %s", name, s, letters.Lower(s), letters.Title(s), lower, title)
			}
		}
	}
}
