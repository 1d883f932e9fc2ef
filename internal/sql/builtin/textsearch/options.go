package textsearch

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Options are those of ts_headline.
type Options struct {
	minWords, maxWords, shortWord, maxFragments int
	start, stop, delimiter                      string
	all                                         bool
}

// option matches the usual ways to write one. PostgreSQL would rewrite a bare value that looks like a number.
var option = regexp.MustCompile(`^[\s,]*(\w+)\s*=\s*(?:"([^"]*)"|'([^'\\]*)'|((?:0|[1-9]\d{0,5})|[^\s,"'\d+-][^\s,'\v]*|-+))(?:[\s,]+|$)`)

// ParseOptions reads a list such as "MaxWords=10, StartSel=<em>".
func ParseOptions(text string) (Options, error) {
	o := Options{minWords: 15, maxWords: 35, shortWord: 3, start: "<b>", stop: "</b>", delimiter: " ... "}
	numbers := map[string]*int{"minwords": &o.minWords, "maxwords": &o.maxWords, "shortword": &o.shortWord, "maxfragments": &o.maxFragments}
	texts := map[string]*string{"startsel": &o.start, "stopsel": &o.stop, "fragmentdelimiter": &o.delimiter}
	unsupported := sqlerr.Unsupported("ts_headline with the options %s", value.Literal(text))
	for rest := text; strings.Trim(rest, " \t\r\n,") != ""; {
		parts := option.FindStringSubmatch(rest)
		if parts == nil || len(text) > 1000 {
			return o, unsupported
		}
		name, written := strings.ToLower(parts[1]), parts[2]+parts[3]+parts[4]
		switch n, err := strconv.ParseUint(written, 10, 20); {
		case numbers[name] != nil && err == nil:
			*numbers[name] = int(n)
		case texts[name] != nil:
			*texts[name] = written
		case name == "highlightall":
			o.all = slices.Contains([]string{"1", "on", "true", "t", "y", "yes"}, value.ASCIIFolding.Lower(written))
		default:
			return o, unsupported
		}
		rest = rest[len(parts[0]):]
	}
	if o.all && o.maxFragments > 0 {
		return o, unsupported
	} else if !o.all && (o.minWords >= o.maxWords || o.minWords == 0) {
		return o, sqlerr.New(sqlerr.InvalidParameterValue, "MinWords must be positive, and less than MaxWords")
	}
	return o, nil
}
