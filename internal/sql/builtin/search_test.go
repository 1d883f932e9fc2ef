package builtin

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/builtin/textsearch"
	"github.com/fanlight/fanlight/internal/sql/builtin/words"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

const searchSetup = "CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent"

// These have grammars of their own, and differ by release, so they are compared on any.
func TestSearchAndPathsAgainstPostgres(t *testing.T) {
	server := pgtest.Start(t, "client_min_messages=error")
	for name, compare := range map[string]func(*oracle){
		"documents": compareDocuments, "characters": compareCharacters, "stems": compareStems, "queries": compareQueries,
		"matches": compareMatches, "headlines": compareHeadlines, "trigrams": compareTrigrams, "paths": comparePaths,
		"documents in C": compareDocuments, "queries in C": compareQueries, "trigrams in C": compareTrigrams,
	} {
		style, options := &value.Style{}, []string{}
		if strings.HasSuffix(name, " in C") {
			style.Alphabet, style.WordCase, options = value.ASCIIAlphabet, value.ASCIIFolding, []string{"TEMPLATE template0 LOCALE 'C'"}
		}
		url := server.NewDatabase(t, options...)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pgtest.Exec(t, url, searchSetup)
			o := anyReleaseOracle(t, url)
			style.Release, style.Unfixed, o.style = o.style.Release, o.style.Unfixed, style
			if compare(o); o.refused > o.compared/4 {
				t.Errorf("%d were refused, and only %d compared", o.refused, o.compared)
			}
		})
	}
}

func (o *oracle) compareCall(declaration string, texts ...string) {
	got, sql := callIn(o.T, o.style, declaration, texts)
	o.expect(declaration, sql, got)
}

// callIn reads each argument from its text, as a literal is. It also gives the call as a query.
func callIn(test *testing.T, style *value.Style, declaration string, texts []string) (answer, string) {
	s := parseSignature(declaration)
	f, err := Function(s.name, s.args)
	if err == nil {
		f, err = f.In(func(value.Aspects) *value.Style { return style })
	}
	if err != nil {
		test.Fatal(err)
	}
	args, sql := make([]value.Value, len(texts)), make([]string, len(texts))
	for i, t := range s.args {
		sql[i] = quote(texts[i]) + "::" + sqlName(t)
		if err == nil {
			args[i], err = style.Parse(t, texts[i])
		}
	}
	var v value.Value
	if err == nil {
		v, err = call(f, args...)
	}
	return answerOf(f.Result, v, err), "SELECT " + callSQL(s.name, sql)
}

// pieces joins up to a number of them. In each, ␣ is a space.
func (o *oracle) pieces(pieces string, most int) string {
	return strings.NewReplacer("␣", " ", "⏎", "\n", "⎵", "\u00a0", "▭", "\u3000").Replace(o.word(pieces, most))
}

var documentPieces = []string{
	`a b ab Cats com e E x 1 23 . . . - - _ @ / : ␣ ␣ é ~ + http://`,
	`a ab 1 e . . .. / / ~ _ - ␣`, `a ab 1 1 e . . - - + é ́ ␣`, `a ab ab 1 e . . - @ @ : / ?`,
	`< < > > / a b ␣ ␣ = " ' \ \ <!-- --> - <?x <!D <script <STYLE </script </style é & # x 1 ; _ ⏎`,
	`␣ ␣ ␣ the running Dogs ΟΔΟΣ İ ß 日本語 😀 ́ ` + "\u200d" + ` ’ ' - ⎵ ▭ ٣ ² Ⅳ ǅ s 5 , . ि`,
}

func compareDocuments(o *oracle) {
	for range 20 * *draws {
		for _, pieces := range documentPieces {
			o.compareCall("to_tsvector(regconfig, text)", pick(o, []string{"simple", "english"}), o.pieces(pieces, 12))
		}
		some := func() string { return string(value.AppendJSONString(nil, o.pieces("a the cats ␣ ␣ -", 5))) }
		o.compareCall("to_tsvector(jsonb)", fmt.Sprintf(`{"z": %s, "a": [1, %s, {"b": %s}]}`, some(), some(), some()))
	}
	for _, long := range []string{strings.Repeat("a b ", 9000), strings.Repeat("cats", 250) + " x" + strings.Repeat("cats", 250), strings.Repeat("x", 2046) + " a " + strings.Repeat("y", 2047) + " b"} {
		o.compareCall("to_tsvector(text)", long)
	}
}

// compareCharacters tries each one alone, at the start of a word and inside one. A longer run takes all of Unicode.
func compareCharacters(o *oracle) {
	last := rune(0x3100)
	if *draws > 25 {
		last = 0xe0200
	}
	var text strings.Builder
	for r := rune(1); r <= last; r++ {
		if c := string(r); !unicode.Is(unicode.Cs, r) && words.Check(c, value.GlibcAlphabet) == nil {
			fmt.Fprintf(&text, "%s%x q%[1]sz ", c, r)
		}
		if text.Len() > 200 || r == last {
			o.compareCall("to_tsvector(regconfig, text)", "simple", text.String())
			o.compareCall("similarity(text, text)", text.String(), "qz "+strings.ToUpper(text.String()[:strings.IndexByte(text.String()+" ", ' ')]))
			text.Reset()
		}
	}
}

func compareStems(o *oracle) {
	const roots = `a e o i u y y b d dd g gg ff bb rr tt l ll n s ss t w x é gener commun arsen past univers later emerg organ inter even sk new
		proc succ exc inn out herr`
	const endings = `s ies ied sses us eed eedly ed ed edly ing ing ingly y e at bl iz tional enci anci abli entli izer ization ational ation ator alism
		aliti alli fulness ousli ousness iveness iviti biliti bli logi ogist fulli lessli li ly alize icate iciti ical ful ness ative al ance ence er ic
		able ible ant ement ment ent ism ate iti ous ive ize ion`
	for range 8 * *draws {
		for range 3 {
			var text strings.Builder
			for range 12 {
				text.WriteString(o.word(roots, 3) + o.word(endings, 2) + " ")
			}
			o.compareCall("to_tsvector(text)", text.String())
			o.findsEachWord(text.String())
		}
	}
	o.findsEachWord("dying lying tying skies skis idly gently ugly early only singly possibilities İSTANBUL ΟΔΟΣ")
	for word := range strings.FieldsSeq(o.ask("SELECT string_agg(DISTINCT w, ' ') FROM pg_description, regexp_split_to_table(description, '\\W+') w").rows) {
		o.compareCall("to_tsvector(text)", word)
	}
}

// findsEachWord checks that a look at a token never rules out a start of the word that it gives.
func (o *oracle) findsEachWord(text string) {
	c := textsearch.Configuration{English: true, Style: o.style}
	for token := range strings.FieldsSeq(text) {
		vector, _ := c.Vector(token)
		for _, e := range lexeme.Read(vector) {
			word := []rune(e.Word)
			for end := range word {
				if q, _ := textsearch.Compile(quote(string(word[:end+1])) + ":*"); q.RulesOut([]string{token}, o.style) {
					o.Errorf("%s is ruled out for %s", string(word[:end+1]), token)
				}
			}
		}
	}
}

// query is well formed, over some words.
func (o *oracle) query(words string, depth int) string {
	switch n := o.random.IntN(8); {
	case depth == 0 || n == 0:
		return pick(o, strings.Fields(words)) + pick(o, []string{"", "", "", "", "", ":*", ":A", ":bD*"})
	case n == 1:
		return "!" + o.query(words, depth-1)
	default:
		return "(" + o.query(words, depth-1) + pick(o, []string{"&", "&", "|", "|", "<->", "<->", "<2>", "<0>"}) + o.query(words, depth-1) + ")"
	}
}

func compareQueries(o *oracle) {
	for range 20 * *draws {
		text := o.pieces(`cats the b or OR ␣ ␣ ␣ ␣ - " ' \ : * A & | ! ( ) <-> <2> < é ▭ _ , 1`, 9)
		for _, name := range []string{"to_tsquery", "websearch_to_tsquery", "plainto_tsquery", "phraseto_tsquery"} {
			o.compareCall(name+"(text)", text)
		}
		o.compareCall("numnode(tsquery)", text)
		o.compareCall("!!(tsquery)", o.pieces(`a b 'c' & & | ! ( ) <-> <3> :a :* ␣ '' \`, 6))
		o.compareCall("to_tsquery(text)", o.query("cats the the a-dog 'the_big_of_cat'", 4))
		o.compareCall("websearch_to_tsquery(text)", o.pieces(`cats␣ the␣ dog␣ or␣ - "`, 9))
		o.compareCall("||(tsvector, tsvector)", o.pieces(`a b é ␣ ␣ ' '' \ : :1 :2 ,3 A b * 0 ,16383 ,20000`, 7), o.vector())
	}
}

func (o *oracle) vector() string {
	var text strings.Builder
	for place := range o.random.IntN(9) {
		if text.WriteString(" " + pick(o, strings.Fields("a a b ab c"))); o.random.IntN(12) > 0 {
			fmt.Fprintf(&text, ":%d%s", 1+place*pick(o, []int{1, 1, 1, 1, 1, 0, 40, 4000}), pick(o, []string{"", "", "A", "B", "C"}))
		}
	}
	return text.String()
}

func compareMatches(o *oracle) {
	for range 40 * *draws {
		vector, query := o.vector(), o.query("a b ab c", o.random.IntN(4))
		weights, normalization := pick(o, []string{"{-1,-1,-1,-1}", "{0.3,0,0.77,0.01}"}), strconv.Itoa(o.random.IntN(64)*o.random.IntN(2))
		o.compareCall("@@(tsvector, tsquery)", vector, query)
		o.compareCall("ts_rank(float4[], tsvector, tsquery, int4)", weights, vector, query, normalization)
		o.compareCall("ts_rank_cd(float4[], tsvector, tsquery, int4)", weights, vector, query, normalization)
	}
}

func compareHeadlines(o *oracle) {
	const pieces = `cats␣ cat␣ dog␣ fish␣ other␣ other␣ other␣ words␣ words,␣ the␣ a␣ 1234␣ cat-fish␣ <i> &amp; http://a.bc/cat␣ é␣`
	for range 30 * *draws {
		least := 1 + o.random.IntN(5)
		options := fmt.Sprintf("MinWords=%d, maxwords = %d ", least, least+o.random.IntN(7)) + pick(o, []string{
			"", "", "ShortWord=0", "MaxFragments=1", "MaxFragments=3,FragmentDelimiter=' | '", `StartSel=[, StopSel="] "`, "HighlightAll=true",
		})
		query := o.query("cat dog fish cat-fish", o.random.IntN(4))
		o.compareCall("ts_headline(text, tsquery, text)", o.pieces(pieces, 40), query, options)
		o.compareCall("ts_headline(text, tsquery)", o.pieces(pieces+strings.Repeat(" other␣ is␣", 20), 150), query)
		o.compareCall("ts_headline(text, tsquery, text)", o.pieces(pick(o, documentPieces), 14), pick(o, []string{"a:* | 1", "ab", ""}), options)
	}
}

func compareTrigrams(o *oracle) {
	const pieces = `a a b b ab word Word s 1 É é İ 日 ␣ ␣ ␣ - 😀 ́`
	for range 20 * *draws {
		a, b := o.pieces(pieces, 5), o.pieces(pieces, 14)
		for _, m := range similarities {
			o.compareCall(m.name+"(text, text)", a, b)
			o.compareCall(pick(o, m.tests)+"(text, text)", a, b)
			o.compareCall(pick(o, m.distances)+"(text, text)", b, a)
		}
	}
}
