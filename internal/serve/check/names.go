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
	// annotation and rolesWord also find near misses, since roles that went unnoticed would leave a query open to all.
	rolesWord  = regexp.MustCompile(`(?i)\B@roles\b`)
	annotation = regexp.MustCompile(`(?im)^(.*?)(--|/?\*)[ \t]*@(name|roles?)\b(.*)$`)
	signature  = regexp.MustCompile(`^([A-Za-z_]\w*)\s*(?:\(\s*([A-Za-z_]\w*(?:\s*,\s*[A-Za-z_]\w*)*)?\s*\))?$`)
)

var errMisplacedRoles = errors.New("write -- @roles on a line of its own, above its query")

// annotate gives queries what the comments above them say.
func annotate(source, script string, pieces []parse.Piece, queries []Query) error {
	failAt := func(offset int, err error) error {
		return fmt.Errorf("%s:%d: %w", source, 1+strings.Count(script[:offset], "\n"), err)
	}
	heeded := map[int]bool{} // by where the word ends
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
			err = errMisplacedRoles
		}
		if err != nil {
			return failAt(at[0], err)
		}
		heeded[at[7]] = true
	}
	for _, at := range rolesWord.FindAllStringIndex(script, -1) {
		inQuery := slices.ContainsFunc(pieces, func(piece parse.Piece) bool { return piece.Offset <= at[0] && at[1] <= piece.Offset+len(piece.SQL) })
		if !heeded[at[1]] && !inQuery {
			return failAt(at[0], errMisplacedRoles)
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
	if text == "" {
		return errors.New("@roles names no role")
	}
	for item := range strings.SplitSeq(text, ",") {
		names := strings.Fields(item)
		if len(names) != 1 { // A remark may name the very role that is to stay out.
			return errors.New("want only roles with commas between them, such as -- @roles authenticated, staff")
		}
		q.Roles = append(q.Roles, names[0])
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
