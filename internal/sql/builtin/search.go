package builtin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/recent"
	"github.com/fanlight/fanlight/internal/sql/builtin/textsearch"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// wordAspects are what finding and folding words depends on.
const wordAspects = value.Words | value.Release16 | value.Release18 | value.LongestWords

// wordRules has all of a style that those aspects cover.
type wordRules struct {
	alphabet value.Alphabet
	folding  value.Folding
	release  int
	longest  int
	english  bool
}

func wordRulesOf(s *value.Style, english bool) wordRules {
	return wordRules{s.Alphabet, s.WordCase, s.Release, s.LongestWord(), english}
}

var (
	searchQueries   recent.Cache[struct{}, *textsearch.Query]
	headlineOptions recent.Cache[struct{}, textsearch.Options]
	// A changed row's generated column is computed for each query that reads it.
	searchVectors recent.Cache[wordRules, string]
)

func searchQuery(v value.Value) (*textsearch.Query, error) {
	return searchQueries.Get(v.Str(), struct{}{}, textsearch.Compile)
}

// configurationNamed reads a regconfig, which is held as it was written.
func configurationNamed(s *value.Style, written string) (textsearch.Configuration, error) {
	name := strings.TrimPrefix(value.ASCIIFolding.Lower(written), "pg_catalog.")
	switch {
	case name != "simple" && name != "english":
		return textsearch.Configuration{}, sqlerr.Unsupported("the text search configuration %s", value.Literal(written))
	case name == "simple" && s.OtherSimple, name == "english" && s.OtherEnglish:
		return textsearch.Configuration{}, sqlerr.Unsupported("the text search configuration %s, which was altered or shares its name with another,", name)
	case name == "english" && s.UnreadEnglish:
		return textsearch.Configuration{}, UnreadWords("the text search configuration english", "english.stop")
	}
	return textsearch.Configuration{English: name == "english", Style: s}, nil
}

// UnreadWords refuses what rests on a file of the server's that nodes could not read.
func UnreadWords(what, file string) error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "%s is not supported, since the login that ran the setup may not read the server's %s. "+
		"If nobody has added to that file, declare so with: %s", what, file, catalog.WordLists.Remedy())
}

// CheckDefaultSearch fails if f uses a default configuration that is not supported.
func (f *Func) CheckDefaultSearch() (err error) {
	if f != nil && f.searchesByDefault && f.Style != nil {
		_, err = configurationNamed(f.Style, cmp.Or(f.Style.SearchConfiguration, "english"))
	}
	return err
}

type searchFunc = func(c textsearch.Configuration, args []value.Value) (value.Value, error)

// searching declares a function with a configuration before its other arguments, and one that takes the default.
func (r *registry) searching(name, rest string, eval searchFunc) {
	r.styled(name+"(regconfig, "+rest, always(wordAspects|value.SearchConfigurations), func(s *value.Style, a []value.Value) (value.Value, error) {
		c, err := configurationNamed(s, a[0].Str())
		if err != nil {
			return value.Null, err
		}
		return eval(c, a[1:])
	})
	r.searchingByDefault(name+"("+rest, eval)
}

func (r *registry) searchingByDefault(declaration string, eval searchFunc) {
	r.styled(declaration, always(wordAspects|value.SearchConfigurations|value.DefaultSearch), func(s *value.Style, a []value.Value) (value.Value, error) {
		c, err := configurationNamed(s, cmp.Or(s.SearchConfiguration, "english"))
		if err != nil {
			return value.Null, err
		}
		return eval(c, a)
	}).searchesByDefault = true
}

func textOrError(text string, err error) (value.Value, error) { return value.Text(text), err }

func toVector(c textsearch.Configuration, a []value.Value) (value.Value, error) {
	return textOrError(searchVectors.Get(a[0].Str(), wordRulesOf(c.Style, c.English), func(text string) (string, error) { return c.Vector(text) }))
}

func defineSearch(r *registry) {
	r.searching("to_tsvector", "text) tsvector", toVector)
	for _, t := range jsonTypes {
		r.searching("to_tsvector", string(t)+") tsvector", func(c textsearch.Configuration, a []value.Value) (value.Value, error) {
			steps := maxSteps
			texts, err := appendStrings(nil, a[0].Document(), &steps)
			if err != nil {
				return value.Null, err
			}
			return textOrError(c.Vector(texts...))
		})
	}
	for name, read := range map[string]func(textsearch.Configuration, string) (*lexeme.Query, error){
		"to_tsquery": textsearch.Configuration.Query, "plainto_tsquery": textsearch.Configuration.Plain,
		"phraseto_tsquery": textsearch.Configuration.Phrase, "websearch_to_tsquery": textsearch.Configuration.Web,
	} {
		r.searching(name, "text) tsquery", func(c textsearch.Configuration, a []value.Value) (value.Value, error) {
			return value.TSQuery(read(c, a[0].Str()))
		})
	}
	r.searching("ts_headline", "text, tsquery) text", headline)
	r.searching("ts_headline", "text, tsquery, text) text", headline)
	for _, name := range []string{"@@", "@@@"} {
		r.def(name+"(tsvector, tsquery) bool", binary(matchVector))
		r.def(name+"(tsquery, tsvector) bool", swapped(matchVector))
	}
	matchText := func(c textsearch.Configuration, text, query value.Value) (value.Value, error) {
		if q, err := searchQuery(query); err != nil || q.RulesOut([]string{text.Str()}, c.Style) {
			return value.False, err
		}
		vector, err := toVector(c, []value.Value{text})
		if err != nil {
			return value.Null, err
		}
		return matchVector(vector, query)
	}
	r.searchingByDefault("@@(text, tsquery) bool", func(c textsearch.Configuration, a []value.Value) (value.Value, error) {
		return matchText(c, a[0], a[1])
	})
	r.searchingByDefault("@@(text, text) bool", func(c textsearch.Configuration, a []value.Value) (value.Value, error) {
		query, err := value.TSQuery(c.Plain(a[1].Str()))
		if err != nil {
			return value.Null, err
		}
		return matchText(c, a[0], query)
	})
	for name, rank := range map[string]rankFunc{"ts_rank": (*textsearch.Query).Rank, "ts_rank_cd": (*textsearch.Query).RankCovers} {
		for _, args := range []string{"tsvector, tsquery", "tsvector, tsquery, int4", "float4[], tsvector, tsquery", "float4[], tsvector, tsquery, int4"} {
			r.def(name+"("+args+") float4", rank.exactly).calling("ln").digits.sure = rank.isSure
		}
	}
}

// appendStrings gives those of a document that are not keys.
func appendStrings(texts []string, d value.Document, steps *int) (_ []string, err error) {
	if *steps -= len(d); *steps < 0 {
		return nil, errTooComplex
	} else if d.Type() == value.JSONString {
		text, err := d.Unquote()
		return append(texts, text), err
	}
	for _, item := range d.Items() {
		if texts, err = appendStrings(texts, item, steps); err != nil {
			break
		}
	}
	return texts, err
}

func matchVector(vector, query value.Value) (value.Value, error) {
	q, err := searchQuery(query)
	if err != nil {
		return value.Null, err
	}
	matches, err := q.Matches(vector.Str())
	return value.Bool(matches), err
}

func headline(c textsearch.Configuration, args []value.Value) (value.Value, error) {
	q, err := searchQuery(args[1])
	if err != nil {
		return value.Null, err
	}
	options, err := headlineOptions.Get(optional(args, 2, value.Null).Str(), struct{}{}, textsearch.ParseOptions)
	if err != nil {
		return value.Null, err
	}
	return textOrError(c.Headline(args[0].Str(), q, options))
}

type rankFunc func(q *textsearch.Query, vector string, w textsearch.Weights, normalization textsearch.Normalization) (float32, error)

func (rank rankFunc) exactly(args []value.Value) (value.Value, error) { return rank.eval(args, 0) }

// isSure reports whether a rank is the same for any last digit of its logarithms. As a float4, it nearly always is.
func (rank rankFunc) isSure(args []value.Value) bool {
	const lastDigits = 0x1p-51
	if last := args[len(args)-1]; last.Kind() != value.KindInt || !textsearch.TakesLogarithm(int(last.Int())) {
		return true
	}
	low, _ := rank.eval(args, -lastDigits) // The call itself has not failed.
	high, _ := rank.eval(args, lastDigits)
	return low.Float() == high.Float()
}

func (rank rankFunc) eval(args []value.Value, skew float64) (_ value.Value, err error) {
	weights := textsearch.DefaultWeights
	if args[0].Kind() == value.KindArray {
		if weights, err = rankWeights(args[0]); err != nil {
			return value.Null, err
		}
		args = args[1:]
	}
	q, err := searchQuery(args[1])
	if err != nil {
		return value.Null, err
	}
	result, err := rank(q, args[0].Str(), weights, textsearch.Normalization{Flags: int(optional(args, 2, value.Null).Int()), Skew: skew})
	return value.Float4(result), err
}

// rankWeights takes the default in place of a negative weight.
func rankWeights(array value.Value) (textsearch.Weights, error) {
	weights, given := textsearch.DefaultWeights, array.Elements()
	if len(array.Dimensions()) != 1 || len(given) < len(weights) {
		return weights, sqlerr.New(arraySubscriptError, "array of weight must be one-dimensional, with four elements")
	} else if slices.Contains(given, value.Null) {
		return weights, sqlerr.New(nullValueNotAllowed, "array of weight must not contain nulls")
	}
	for i := range weights {
		if w := given[i].Float(); w > 1 {
			return weights, invalidParameter("weight out of range")
		} else if w >= 0 {
			weights[i] = float32(w)
		}
	}
	return weights, nil
}
