package parse

import (
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const blanks = " \t\n\r\f\v"

var listedName = regexp.MustCompile(`^[\s\v]*(?:"((?:[^"]|"")*)"|([^"\s\v,][^\s\v,]*))[\s\v]*(,|$)`)

// Names reads a setting that lists identifiers, such as search_path. As in SQL, quotes keep case,
// and a name is cut to its longest length. Unlike there, any other word is a name too.
func Names(list string) (names []string, err error) {
	for rest, more := list, strings.Trim(list, blanks) != ""; more; {
		parts := listedName.FindStringSubmatch(rest)
		if parts == nil {
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "the list of names %q is invalid", list)
		}
		name, err := value.Parse(value.Of(value.BaseName), strings.ReplaceAll(parts[1], `""`, `"`)+strings.Map(lowerASCII, parts[2]))
		if err != nil {
			return nil, err
		}
		names, rest, more = append(names, name.Str()), rest[len(parts[0]):], parts[3] != ""
	}
	return names, nil
}

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r - 'A' + 'a'
	}
	return r
}
