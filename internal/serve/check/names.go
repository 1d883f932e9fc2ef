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
	annotation = regexp.MustCompile(`(?i)^--[ \t]*@(name|roles?)\b(.*)$`)
	// rolesWord finds near misses, since roles that went unnoticed would leave a query open to all.
	rolesWord = regexp.MustCompile(`(?i)(--|\*)[ \t]*@roles?\b|\B@roles\b`)
	// commentMarks and statementText find a query among comments. One that stood before another had a semicolon.
	commentMarks  = regexp.MustCompile(`(?m)^[ \t]*--|/\*|\*/`)
	statementText = regexp.MustCompile(`(?ims)\A[( \t]*(select|table|values|with)\b.*?;[ \t]*(--|$)`)
	signature     = regexp.MustCompile(`^([A-Za-z_]\w*)\s*(?:\(\s*([A-Za-z_]\w*(?:\s*,\s*[A-Za-z_]\w*)*)?\s*\))?$`)
)

var (
	errMisplacedRoles = errors.New("write -- @roles on a line of its own, above its query")
	errOrphaned       = errors.New("this annotation stands above a query that is commented out: remove it, or move it down to its own query")
)

// annotate gives queries what the comments above them say.
func annotate(source, script string, pieces []parse.Piece, queries []Query) error {
	comments, err := parse.Comments(script)
	if err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	next := 0
	for _, comment := range comments {
		for next < len(pieces) && pieces[next].Offset+len(pieces[next].SQL) <= comment.Offset {
			next++
		}
		var below *Query
		onward := script[comment.Offset:]
		if next < len(pieces) && pieces[next].Offset < comment.Offset {
			onward = comment.SQL
		} else if next < len(pieces) {
			onward = script[comment.Offset:pieces[next].Offset]
			if before := strings.TrimRight(script[:comment.Offset], " \t\f"); before == "" || strings.HasSuffix(before, "\n") {
				below = &queries[next]
			}
		}
		if err := heed(comment.SQL, onward, below); err != nil {
			at := comment.Offset
			if word := rolesWord.FindStringIndex(comment.SQL); word != nil {
				at += word[0]
			}
			return fmt.Errorf("%s:%d: %w", source, 1+strings.Count(script[:at], "\n"), err)
		}
	}
	return nil
}

// heed reads one comment. onward is the text from its start to the next query. below is that query, if the comment
// starts a line above it.
func heed(comment, onward string, below *Query) error {
	parts := annotation.FindStringSubmatch(comment)
	switch {
	case parts == nil || below == nil: // A @name may be another tool's.
		for _, at := range rolesWord.FindAllStringIndex(comment, -1) {
			if retired := at[0] > 0 && comment[at[0]] == '-' && holdsQuery(onward[at[1]:]); !retired {
				return errMisplacedRoles
			}
		}
		return nil
	case holdsQuery(onward):
		return errOrphaned
	case strings.EqualFold(parts[1], "name"):
		return below.setName(strings.TrimSpace(parts[2]))
	default:
		return below.setRoles(strings.TrimSpace(parts[2]))
	}
}

// holdsQuery tells a query that is commented out from prose.
func holdsQuery(comments string) bool {
	for text := commentMarks.ReplaceAllString(comments, ""); text != ""; _, text, _ = strings.Cut(text, "\n") {
		if statement := statementText.FindString(text); statement != "" {
			if _, err := parse.Script(statement); err == nil {
				return true
			}
		}
	}
	return false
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

func (q *Query) setRoles(text string) error {
	if q.Roles != nil { // The first may be left over from another query.
		return errors.New("want one -- @roles for a query, with commas between its roles")
	}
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

// rolesOr gives the roles for which the tools plan the query.
func (q *Query) rolesOr(otherwise string) []string {
	if q.Roles == nil {
		return []string{otherwise}
	}
	return q.Roles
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
