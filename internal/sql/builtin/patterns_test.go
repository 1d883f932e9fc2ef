package builtin

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// eachProvider starts PostgreSQL, and runs a test under each kind of collation that it has.
func eachProvider(t *testing.T, test func(t *testing.T, conn *pgx.Conn, name string, c catalog.Collation)) {
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	var cat catalog.Catalog
	testkit.Check(t, conn.QueryRow(t.Context(), `SELECT current_setting('server_version_num')::int / 10000, current_setting('server_version_num')::int % 10000,
		coalesce(max(collversion) FILTER (WHERE collname = 'und-x-icu'), ''), coalesce(max(collversion) FILTER (WHERE collname = 'en_US.utf8'), '')
		FROM pg_collation`).Scan(&cat.Release, &cat.Minor, &cat.ICU, &cat.Glibc))
	for name, c := range map[string]catalog.Collation{
		"C": {Provider: "libc", Locale: "C"}, "C.utf8": {Provider: "libc", Locale: "C.utf8"}, "en_US.utf8": {Provider: "libc", Locale: "en_US.utf8"},
		"und-x-icu": {Provider: "icu", Locale: "und"},
		"pg_c_utf8": {Provider: "builtin", Locale: "C.UTF-8"}, "pg_unicode_fast": {Provider: "builtin", Locale: "PG_UNICODE_FAST"},
	} {
		t.Run(name, func(t *testing.T) {
			var exists bool
			testkit.Check(t, conn.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_collation WHERE collname = $1)", name).Scan(&exists))
			if !exists || name == "C.utf8" && cat.Glibc == "" {
				t.Skip("the server lacks this collation, or does not tell its release")
			}
			test(t, conn, name, collation.Versioned(c, &cat))
		})
	}
}

// callUnder calls a function of texts, or gathers its rows.
func callUnder(c catalog.Collation, name string, texts ...string) (string, error) {
	types, args := make([]value.Type, len(texts)), make([]value.Value, len(texts))
	for i, text := range texts {
		types[i], args[i] = value.Of(value.BaseText), value.Text(text)
	}
	if rows, err := LookupSetFunc(name, types); err == nil {
		var all []string
		err := CollateRows(rows, c).Eval(args, func(row []value.Value) error {
			all = append(all, row[0].String())
			return nil
		})
		return strings.Join(all, "¦"), err
	}
	f, err := Function(name, types)
	if err == nil {
		f, err = Collate(f, c)
	}
	if err != nil {
		return "", err
	}
	v, err := f.Eval(args)
	if err != nil || v.IsNull() {
		return "", err
	}
	return v.String(), nil
}

// askUnder is callUnder on PostgreSQL.
func askUnder(t *testing.T, conn *pgx.Conn, collationName, name string, texts ...string) (answer string) {
	var args []string
	for _, text := range texts {
		args = append(args, quote(text)+`::text COLLATE "`+collationName+`"`)
	}
	sql := fmt.Sprintf("SELECT coalesce(string_agg(concat(x), '¦'), '') FROM %s(%s) x", name, strings.Join(args, ", "))
	testkit.Check(t, conn.QueryRow(t.Context(), sql, pgx.QueryExecModeExec).Scan(&answer))
	return answer
}

func TestEveryCharacterHasPostgresClasses(t *testing.T) {
	var all strings.Builder
	for r := rune(1); r <= unicode.MaxRune; r++ {
		if utf8.ValidRune(r) {
			all.WriteRune(r)
		}
	}
	eachProvider(t, func(t *testing.T, conn *pgx.Conn, name string, c catalog.Collation) {
		for className := range strings.FieldsSeq("alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit") {
			var want string
			testkit.Check(t, conn.QueryRow(t.Context(), `SELECT regexp_replace($1 COLLATE "`+name+`", $2, '', 'g')`, all.String(), "[^[:"+className+":]]+").Scan(&want))
			class, wrong := collation.PatternLettersOf(c).Class(className), []rune{}
			for _, r := range all.String() {
				var member bool
				if want, member = strings.CutPrefix(want, string(r)); class.Has(r) != member && (class.Doubtful == nil || !class.Doubtful(r)) {
					wrong = append(wrong, r)
				}
			}
			if len(wrong) > 0 {
				t.Errorf("%s is wrong for %d characters, such as %U", className, len(wrong), wrong[:min(len(wrong), 12)])
			}
		}
	})
}

func TestPatternsAnswerForEverydayText(t *testing.T) {
	const text = " Fix the  Café's boiler\u00a0#2º at 3:00\u202fPM: コーヒー\u3000नमस्ते ٣٤ ２ x² Ⅳ ǅ “$5 + €6” 🙂\u0085\u001c e\u0301 éboiler ΟΔΟΣ\n \n"
	patterns := strings.Fields(`\s+ \S+ \w+ \W+ #\w+ \d+ \D+ \y \yboiler\y \ycafé\y \y\w (\w+)\y(\W) \y.+?\y \s*$ ^\s*|\s*$ \y\w* [\w\s]+ [^\w\s] [\W_]+ [\s\S]+ [^\W\d]+ [\D] [à-ÿ] οδος
		[[:alpha:]]+ [[:upper:]] [[:lower:]]+ [[:punct:]] [[:print:]]+ [[:graph:]]+ [[:cntrl:]] [^[:alnum:]]+`)
	eachProvider(t, func(t *testing.T, conn *pgx.Conn, name string, c catalog.Collation) {
		for _, pattern := range patterns {
			for _, call := range [][]string{
				{"regexp_like", "i"}, {"regexp_match"}, {"regexp_replace", `<\&>`, "g"}, {"regexp_replace", `<\&>`, "gin"}, {"regexp_split_to_table"}, {"regexp_matches", "g"},
			} {
				args := append([]string{text, pattern}, call[1:]...)
				if got, err := callUnder(c, call[0], args...); err != nil || got != askUnder(t, conn, name, call[0], args...) {
					t.Errorf("%s of %s gives %q, %v, want %q", call, pattern, got, err, askUnder(t, conn, name, call[0], args...))
				}
			}
		}
	})
}

func TestRandomPatternsWithAnchorsMatchPostgres(t *testing.T) {
	eachProvider(t, func(t *testing.T, conn *pgx.Conn, name string, c catalog.Collation) {
		o, compared := &oracle{random: rand.New(rand.NewPCG(*seed, 0))}, 0
		for range 40 * *draws {
			anchors := []string{"", `\y`, `\y`, "^", "$"}
			pattern := pick(o, anchors) + strings.NewReplacer("b", "é", "c", " ", "$", pick(o, anchors)).Replace(o.regex(o.random.IntN(2))) + pick(o, anchors)
			text := strings.NewReplacer("c", " ", "n", "\n").Replace(o.word("a a é é É c c n", 9))
			call := pick(o, [][]string{{"regexp_like"}, {"regexp_match"}, {"regexp_replace", `<\&>`, "g"}, {"regexp_matches", "gin"}, {"regexp_split_to_array"}})
			args := append([]string{text, pattern}, call[1:]...)
			got, err := callUnder(c, call[0], args...)
			if err != nil && strings.Contains(err.Error(), "extracting by") {
				continue
			}
			if want := askUnder(t, conn, name, call[0], args...); err != nil || got != want {
				t.Errorf("%s%q gives %q, %v, want %q", call[0], args, got, err, want)
			}
			compared++
		}
		if compared < 10**draws {
			t.Errorf("only %d patterns were compared", compared)
		}
	})
}

func TestOnlyCharactersWhoseClassIsNotKnownAreRefused(t *testing.T) {
	const refused, kawi, unassigned = "refused", "\U00011f04", "\u0378"
	for _, c := range []struct{ provider, version, text, want string }{
		{"libc", "2.36", kawi, "f"}, {"libc", "2.37", kawi, "t"}, {"libc", "2.43", unassigned, "f"},
		{"libc", "2.28", "\u1063", "f"}, {"libc", "2.31", "\u1063", "t"},
		{"libc", "2.99", kawi, "t"}, {"libc", "2.99", unassigned, refused}, {"libc", "2.99", "\U0001faff", "f"},
		{"libc", "", "नमस्ते", "t"}, {"libc", "", "🫠", "f"}, {"libc", "", kawi, refused}, {"libc", "", "\u0363", refused},
		{"libc", "none", "é", "t"}, {"libc", "none", "日本", "t"}, {"libc", "none", "٣", refused}, {"libc", "2.17", "ー", refused},
		{"icu", "153.112", kawi, "f"}, {"icu", "153.120", kawi, "t"}, {"icu", "153.200", unassigned, refused}, {"icu", "58.0", kawi, refused},
	} {
		got, err := callUnder(catalog.Collation{Provider: c.provider, Locale: "en_US", Version: c.version}, "regexp_like", c.text, `\w`)
		if failure, ok := errors.AsType[*sqlerr.Error](err); ok && failure.Code == sqlerr.FeatureNotSupported {
			got = refused
		}
		if got != c.want {
			t.Errorf("under %s %s, %+q gives %s, want %s", c.provider, c.version, c.text, cmp.Or(got, fmt.Sprint(err)), c.want)
		}
	}
}
