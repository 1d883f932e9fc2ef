package builtin

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAgainstPostgres(t *testing.T) {
	url := pgtest.Start(t).URL()
	pgtest.Exec(t, url, "CREATE EXTENSION citext; "+searchSetup)
	for name, compare := range map[string]func(*oracle){
		"input": compareInput, "binary": compareBinary, "order": compareOrder, "casts": compareCasts, "modifiers": compareModifiers,
		"resolution": compareResolution, "functions": compareFunctions,
		"set functions": compareSetFuncs, "aggregates": compareAggregates, "windows": compareWindows,
		"patterns": comparePatterns, "glued numbers": compareGluedNumbers, "short stems": compareShortStems,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compare(newOracle(t, url))
		})
	}
}

// signatures lists the declared overloads in a fixed order.
func signatures[T any](all overloads[T]) (list []signature) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		for _, o := range all[name] {
			list = append(list, o.signature)
		}
	}
	slices.SortFunc(list, func(a, b signature) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return list
}

// compareInput damages samples. Whatever Parse accepts must mean the same to PostgreSQL.
func compareInput(o *oracle) {
	for _, t := range allTypes {
		for range 20 * *draws {
			text := []rune(o.text(t))
			at := o.random.IntN(len(text) + 1)
			text = slices.Replace(text, at, min(at+o.random.IntN(2), len(text)), pick(o, [][]rune{nil, {pick(o, []rune(` 019-+.,:_e"\{}[]`))}})...)
			v, err := value.Parse(t, string(text))
			if category := categoryOf(t); err != nil && (category == categoryDatetime || category == categoryTimespan || t.Array) {
				o.refused++ // PostgreSQL's rules for odd dates and bounds go further.
				continue
			}
			o.expect(t.String(), "SELECT "+quote(string(text))+"::"+sqlName(t), answerOf(t, v, err))
		}
	}
}

// compareGluedNumbers makes texts with several faults, of which PostgreSQL reports the first that it meets.
func compareGluedNumbers(o *oracle) {
	pieces := strings.Split("0|7|32768|32769|2147483648|2147483649|3000000000|9223372036854775808|99999999999999999999|e|e40|e-50|e999|e-999|e9999999|"+
		".|.5|-|+|_| |0x|0o|0b|ff|p9999|x|nan|inf|infinity", "|")
	for _, t := range allTypes {
		if t.Array || categoryOf(t) != categoryNumber {
			continue
		}
		for range 40 * *draws {
			var text string
			for range 1 + o.random.IntN(4) {
				text += pick(o, pieces)
			}
			v, err := value.Parse(t, text)
			o.expect(t.String(), "SELECT "+quote(text)+"::"+sqlName(t), answerOf(t, v, err))
		}
	}
}

// compareShortStems tries the words for which releases of Snowball differ: a vowel, a double letter and a suffix.
func compareShortStems(o *oracle) {
	text := value.Of(value.BaseText)
	f, err := Function("to_tsvector", []value.Type{text})
	testkit.Check(o, err)
	for _, vowel := range "aeiou" {
		for _, letter := range "bdfglmnprst" {
			var words string
			for suffix := range strings.FieldsSeq("ed edly ing ingly ings eds ess esses ul ully ulness ent ents ely y ly er") {
				words += string([]rune{vowel, letter, letter}) + suffix + " "
			}
			v, err := f.Eval([]value.Value{value.Text(words)})
			o.expect("stems", "SELECT to_tsvector('english', "+quote(words)+")", answerOf(f.Result, v, err))
		}
	}
}

func compareBinary(o *oracle) {
	for _, t := range allTypes {
		for range *draws {
			v, sql := o.draw(t, "")
			if v.IsNull() || value.BoundsOf(t.Base) != "" || strings.Contains(v.String(), "NaN") { // Ranges go as text. The bits of NaN are the platform's.
				continue
			}
			want := o.conn.ExecParams(o.Context(), "SELECT "+sql, nil, nil, nil, []int16{1}).Read().Rows[0][0]
			parsed, err := value.ParseBinary(t, want)
			if err != nil || parsed != v {
				o.Errorf("reading %s gave %v, %v", sql, parsed, err)
			}
			if got := value.AppendBinary(nil, t, v); !slices.Equal(got, want) && !v.Special() {
				o.Errorf("%s is sent as %s, want %s", sql, hex.EncodeToString(got), hex.EncodeToString(want))
			}
			o.compared++
		}
	}
}

func compareOrder(o *oracle) {
	for _, a := range allTypes {
		for _, b := range allTypes {
			common, err := Comparable(a, b)
			if err != nil {
				o.expect("comparable", fmt.Sprintf("SELECT NULL::%s < NULL::%s", sqlName(a), sqlName(b)), failure(err))
				continue
			}
			for range 2 * *draws {
				types := []value.Type{a, b}
				values, sql := o.drawAll("", types)
				if castAll(values, types, []value.Type{common, common}) != nil || slices.Contains(values, value.Null) {
					continue
				}
				c := value.Compare(values[0], values[1])
				o.expect(fmt.Sprint(types), fmt.Sprintf("SELECT %s < %s, %[1]s = %[2]s", sql[0], sql[1]), rowsOf(value.Of(value.BaseBool), value.Bool(c < 0), value.Bool(c == 0)))
			}
		}
	}
}

func compareCasts(o *oracle) {
	for _, from := range allTypes {
		for _, to := range allTypes {
			f, err := Cast(from, to, Explicit)
			if err != nil {
				o.refused++
				continue
			}
			for range *draws {
				v, sql := o.draw(from, "")
				err = nil
				if f != nil {
					v, err = call(f, v)
				}
				if err == nil || !isString(from.Element()) { // compareInput covers bad input.
					o.expect(fmt.Sprint(from, to), "SELECT "+sql+"::"+sqlName(to), answerOf(to, v, err))
				}
			}
		}
	}
}

func compareModifiers(o *oracle) {
	const full, dayToMinute = 0x7fff, 1<<3 | 1<<10 | 1<<11
	for _, c := range []struct {
		sql, name string
		mods      []int32
	}{
		{"varchar(2)", "varchar", []int32{2}}, {"char(4)", "bpchar", []int32{4}}, {"numeric(6,2)", "numeric", []int32{6, 2}},
		{"numeric(3)", "numeric", []int32{3}}, {"numeric(2,-3)", "numeric", []int32{2, -3}}, {"numeric(3,5)", "numeric", []int32{3, 5}},
		{"numeric(40,20)", "numeric", []int32{40, 20}}, {"numeric(3,1)[]", "_numeric", []int32{3, 1}}, {"time(0)", "time", []int32{0}},
		{"timestamp(2)", "timestamp", []int32{2}}, {"timestamptz(0)", "timestamptz", []int32{0}}, {"interval(1)", "interval", []int32{full, 1}},
		{"interval minute to second", "interval", []int32{1<<11 | 1<<12}}, {"interval day to hour", "interval", []int32{1<<3 | 1<<10}},
		{"interval year", "interval", []int32{1 << 2}}, {"interval day to minute", "interval", []int32{dayToMinute}},
	} {
		to, err := value.LookupType(c.name, c.mods)
		if err != nil {
			o.Fatal(err)
		}
		f, _ := Cast(to.Unmodified(), to, Explicit)
		for range 4 * *draws {
			v, sql := o.draw(to.Unmodified(), "")
			v, err := call(f, v)
			o.expect(c.sql, "SELECT "+sql+"::"+c.sql, answerOf(to, v, err))
			text := o.text(to)
			if to.Base == value.BaseInterval && o.random.IntN(2) == 0 { // Its fields decide what these mean.
				text = pick(o, []string{"90", "1:30", "-1:30", "1 2:03", "1.5", "1 2"})
			}
			if v, err = value.Parse(to, text); err == nil {
				o.expect(c.sql, "SELECT "+quote(text)+"::"+c.sql, rowsOf(to, v))
			}
		}
	}
}

// compareResolution checks the result type of calls with any types of argument, unknown included.
func compareResolution(o *oracle) {
	choices := append(slices.Clone(allTypes), value.Of(value.BaseUnknown))
	for _, s := range signatures(builtins().funcs) {
		for range *draws {
			types, sql := o.instantiate(s), []string{}
			for i := range types {
				if n := o.random.IntN(4); n < 2 {
					types[i] = pick(o, choices[n*(len(choices)-1):])
				}
				sql = append(sql, strings.TrimSuffix("NULL::"+sqlName(types[i]), "::unknown"))
			}
			f, err := Function(s.name, types)
			// Overloads for types that Fanlight lacks can make a call without any known type ambiguous.
			known := s.name != "overlaps" && s.name != "set_bit" && slices.ContainsFunc(sql, func(arg string) bool { return arg != "NULL" })
			// PostgreSQL runs a range's constructor ahead of time, and that fails without brackets. A multirange's takes no NULL, nor does array_fill.
			known = known && s.name != "array_fill" && (value.RangeTypes[value.Base(s.name)] == "" || len(types) < 3) && value.MultirangeTypes[value.Base(s.name)] == ""
			if err == nil && known && !f.Volatile && f.Result != value.Of(value.BaseCIText).ArrayOf() && s.name != "array" && s.name != "subscript" && s.name != "slice" {
				o.expect(s.name, "SELECT "+callSQL(s.name, sql)+" WHERE false", rowsOf(f.Result))
			}
		}
	}
}

func compareFunctions(o *oracle) {
	for _, s := range append(signatures(builtins().funcs), parseSignature("array(int4[]...)")) {
		for range *draws * len(s.args) {
			types := o.instantiate(s)
			for i, t := range types { // A narrower type may pick another overload.
				if other := pick(o, allTypes); castsImplicitly(other, t) && other.Base != value.BaseName && s.name != "array" && s.name != "subscript" {
					types[i] = other
				}
			}
			f, err := Function(s.name, types)
			if err == nil {
				f, err = f.In(o.styles)
			}
			if err != nil || f.Volatile {
				continue
			}
			args, sql := o.drawAll(s.name, types)
			if castAll(args, types, f.Args) != nil {
				continue
			}
			v, err := call(f, args...)
			o.expect(fmt.Sprint(s.name, s.args), "SELECT "+callSQL(s.name, sql), answerOf(f.Result, v, err))
		}
	}
}

// word joins up to a number of pieces.
func (o *oracle) word(pieces string, most int) string {
	var text strings.Builder
	for range o.random.IntN(most + 1) {
		text.WriteString(pick(o, strings.Fields(pieces)))
	}
	return text.String()
}

func (o *oracle) regex(depth int) string {
	var text strings.Builder
	for range 1 + o.random.IntN(3) {
		atom := pick(o, strings.Fields(`a a b b c . [ab] [^a] \w ab`))
		if n := o.random.IntN(5); depth > 0 && n < 2 {
			atom = "(" + pick(o, []string{"", "", "?:"}) + o.regex(depth-1) + strings.Repeat("|"+o.regex(depth-1), n) + ")"
		}
		text.WriteString(atom + pick(o, []string{"", "", "", "", "", "", "", "*", "*", "+", "+", "?", "?", "{1,2}", "{2}", "*?", "+?", "$"}))
	}
	return text.String()
}

// comparePatterns generates patterns and templates, over alphabets small enough that many match.
func comparePatterns(o *oracle) {
	small := func(least int) string { return fmt.Sprint(least + o.random.IntN(3)) }
	for range 40 * *draws {
		text, regex := o.word("a a b b c", 7), o.regex(o.random.IntN(3))
		for _, c := range [][]string{
			{"~(text, text)", text, regex}, {"regexp_match(text, text)", text, regex},
			{"regexp_replace(text, text, text, text)", text, regex, `<\&>`, "g"}, {"regexp_split_to_array(text, text)", text, regex},
			{"regexp_replace(text, text, text, text)", o.word("a é - _ .", 7), o.word(`\m \M \Y \y a é . (?:\m.)+`, 4), `<\&>`, "g"},
			{"~~(text, text)", o.word(`a b é % \`, 6), o.word(`a b é % % _ \% \\`, 5)},
			{"regexp_instr(text, text, int4, int4, int4, text, int4)", text, regex, small(1), small(1), small(0), "", small(0)},
			{"regexp_substr(text, text, int4, int4, text, int4)", text, regex, small(1), small(1), "", small(0)},
			{"regexp_replace(text, text, text, int4, int4)", "é" + text, regex, `<\&>`, small(1), small(0)}, {"regexp_count(text, text, int4)", text, regex, small(1)},
			{"to_number(text, text)", o.word("-", 1) + o.word("1 0 72 3,4", 4) + o.word(". .5 .250", 1), o.word("FM", 1) + "9" + o.word("9 9 0 , G", 6) + o.word(".9 D00 .9999", 1)},
			{"normalize(text, text)", o.word("a e é ﬁ Å \u0301 \u0323 \u0308 한 \u1112 \u1161 \u11ab ｶ ﾞ 𝐀 😀 \u0b47 \u0b3e \U00011099 \U000110ba \U00010041", 6), pick(o, []string{"NFC", "NFD", "NFKC", "NFKD"})},
			{"hashtextextended(text, int8)", o.word("a é xyz", 20), small(0)},
			{"to_char(numeric, text)", o.text(value.Of(value.BaseNumeric)), o.word("FM", 1) + o.word("9 9 0 9,9", 6) + "9" + o.word(".9 .0 .09 .990", 1)},
			{"to_char(timestamptz, text)", o.text(value.Of(value.BaseTimestampTZ)), o.word(`FM YYYY yy MM Mon month DD Dy D HH HH24 mi SS MS am th IW Q - : "a" x é`, 4)},
		} {
			s, sql := parseSignature(c[0]), []string{}
			for i, t := range s.args {
				sql = append(sql, quote(c[1+i])+"::"+sqlName(t))
			}
			f, _ := Function(s.name, s.args)
			v, err := evaluate(o, c[0], c[1:]...)
			o.expect(c[0], "SELECT "+callSQL(s.name, sql), answerOf(f.Result, v, err))
		}
	}
}

func compareSetFuncs(o *oracle) {
	for _, s := range append(signatures(builtins().setFuncs), parseSignature("unnest(int4[], text[])")) {
		for range 4 * *draws {
			types := o.instantiate(s)
			f, err := LookupSetFunc(s.name, types)
			if err != nil {
				o.Fatal(err)
			}
			args, sql := o.drawAll(s.name, types)
			var cells []value.Value
			err = f.Eval(args, func(row []value.Value) error {
				if cells = append(cells, row...); len(cells) > 100 {
					return sqlerr.Unsupported("a long series")
				}
				return nil
			})
			got := rowsOf(f.Results[0], cells...)
			if err != nil {
				got = failure(err)
			}
			o.expect(s.name, "SELECT * FROM "+callSQL(s.name, sql), got)
		}
	}
}

// table is generated input for an aggregate: rows of arguments, each followed by its number.
type table struct {
	rows    [][]value.Value
	columns []string
	sql     string
}

func (o *oracle) table(types []value.Type) (t table) {
	var rows []string
	for n := range 1 + o.random.IntN(6) {
		values, sql := o.drawAll("", types)
		for i, v := range values {
			// PostgreSQL rounds a float sum at each step, so compare only those that are exact.
			if kind := v.Kind(); kind == value.KindFloat4 || kind == value.KindFloat8 {
				values[i] = makeFloat(kind, float64(o.random.IntN(99)-30)/4)
				sql[i] = quote(values[i].String()) + "::" + sqlName(types[i])
			}
			// And it fails if a sum overflows on the way.
			if v.Kind() == value.KindInterval && v.Infinite() == 0 && v.Span().Days > 1e9 {
				values[i], sql[i] = value.Null, "NULL::interval"
			}
		}
		t.rows, rows = append(t.rows, append(values, integer(n))), append(rows, "("+strings.Join(append(sql, fmt.Sprint(n)), ", ")+")")
	}
	for i := range types {
		t.columns = append(t.columns, fmt.Sprint("c", i))
	}
	t.sql = fmt.Sprintf(" FROM (VALUES %s) t(%s)", strings.Join(rows, ", "), strings.Join(append(slices.Clone(t.columns), "n"), ", "))
	return t
}

func compareAggregates(o *oracle) {
	for _, s := range signatures(builtins().aggregates) {
		if len(s.args) == 0 || s.name == "any_value" || s.args[0].Base == anyEnum {
			continue
		}
		for range *draws {
			types := o.instantiate(s)
			a, err := LookupAggregate(s.name, types)
			if err != nil {
				o.Fatal(err)
			}
			if a.Result == inet {
				a = a.Keyed(addressKey(inet))
			}
			t := o.table(types)
			accumulator := a.New(false, []value.Order{{Column: len(types), Descending: true}})
			for _, row := range t.rows {
				accumulator.Add(row)
			}
			v, err := accumulator.Result()
			sql := fmt.Sprintf("%s(%s ORDER BY n DESC)", s.name, strings.Join(t.columns, ", "))
			switch _, spread := spreads[s.name]; {
			case (spread || pairStatistics[s.name] != nil) && v.Kind() == value.KindFloat8:
				sql = fmt.Sprintf("abs(%s - %v) < 1e-9", sql, v)
				v, a.Result = value.True, value.Of(value.BaseBool)
			case (s.name == "min" || s.name == "max") && !v.IsNull() && v.Kind() != value.KindRecord: // Of equal values, either will do.
				sql = fmt.Sprintf("%s = %s", sql, quote(v.String()))
				v, a.Result = value.True, value.Of(value.BaseBool)
			}
			o.expect(fmt.Sprint(s.name, s.args), "SELECT "+sql+t.sql, answerOf(a.Result, v, err))
		}
	}
}

func compareWindows(o *oracle) {
	frames := map[string]Frame{
		"": DefaultFrame, "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING": {Start: -Unbounded, End: Unbounded},
		"ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING": {Rows: true, Start: -2, End: -1}, "GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING": {End: 1},
		"ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING": {Rows: true, Start: 1, End: Unbounded},
	}
	list := append(signatures(builtins().windows), parseSignature("sum(numeric) numeric"), parseSignature("array_agg(text) text[]"), parseSignature("max(int4) int4"))
	for _, s := range list {
		for range 2 * *draws {
			types, clause := o.instantiate(s), pick(o, slices.Sorted(maps.Keys(frames)))
			w, err := LookupWindow(s.name, types, frames[clause])
			if err != nil {
				a, _ := LookupAggregate(s.name, types)
				w = a.Over(frames[clause], false)
			}
			t := o.table(types)
			peers := make([]bool, len(t.rows))
			for i := range peers {
				peers[i], t.rows[i] = i%2 == 1, t.rows[i][:len(types)]
			}
			results, err := w.Eval(t.rows, peers, func(int, int) error { return nil })
			got := rowsOf(w.Result, results...)
			if err != nil {
				got = failure(err)
			}
			if s.name != "ntile" || !t.rows[0][0].IsNull() {
				o.expect(s.name, fmt.Sprintf("SELECT %s OVER (ORDER BY n / 2 %s)%s", callSQL(s.name, t.columns), clause, t.sql), got)
			}
		}
	}
}
