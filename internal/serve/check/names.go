package check

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/parse"
)

var (
	// annotation also finds near misses, since roles that went unnoticed would leave a query open to all.
	annotation = regexp.MustCompile(`(?im)^(.*?)(--|/?\*)[ \t]*@(name|roles?)\b(.*)$`)
	signature  = regexp.MustCompile(`^([A-Za-z_]\w*)\s*(?:\(\s*([A-Za-z_]\w*(?:\s*,\s*[A-Za-z_]\w*)*)?\s*\))?$`)
)

// annotate gives queries what the comments above them say.
func annotate(source, script string, pieces []parse.Piece, queries []Query) error {
	for _, at := range annotation.FindAllStringSubmatchIndex(script, -1) {
		part := func(i int) string { return strings.TrimSpace(script[at[2*i]:at[2*i+1]]) }
		isName := strings.EqualFold(part(3), "name")
		next := slices.IndexFunc(pieces, func(piece parse.Piece) bool { return piece.Offset+len(piece.SQL) > at[0] })
		var err error
		switch placed := part(1) == "" && part(2) == "--" && next >= 0 && pieces[next].Offset >= at[1]; {
		case placed && isName:
			err = queries[next].setName(part(4))
		case placed:
			err = queries[next].addRoles(part(4))
		case !isName: // Other tools have a @name of their own.
			err = errors.New("write -- @roles on a line of its own, above its query")
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", source, 1+strings.Count(script[:at[0]], "\n"), err)
		}
	}
	return nil
}

func words(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

func (q *Query) setName(text string) error {
	parts := signature.FindStringSubmatch(text)
	if parts == nil || q.Name != "" {
		return errors.New("want one name for a query, such as -- @name board(region, status)")
	}
	q.Name, q.Params = parts[1], words(parts[2])
	return nil
}

func (q *Query) addRoles(text string) error {
	q.Roles = append(q.Roles, words(text)...)
	if len(q.Roles) == 0 {
		return errors.New("@roles names no role")
	}
	return nil
}

func (q *Query) isFor(role string) bool { return q.Roles == nil || slices.Contains(q.Roles, role) }

func byName(queries []Query) (map[string]Query, error) {
	named := map[string]Query{}
	for _, query := range queries {
		if first, taken := named[query.Name]; taken && (first.SQL != query.SQL || !slices.Equal(first.Roles, query.Roles)) {
			return nil, fmt.Errorf("%s:%d: %s:%d has the name %s too", query.Source, query.Line, first.Source, first.Line, query.Name)
		}
		if query.Name != "" {
			named[query.Name] = query
		}
	}
	return named, nil
}
