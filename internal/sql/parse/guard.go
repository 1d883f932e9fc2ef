package parse

import (
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxDepth bounds the estimated height of a tree. A thread's 2 MiB stack holds twice as much.
	maxDepth = 1000
	// maxSigns bounds the + and - in a run of operator characters. The scanner reads the rest of
	// the run again for each.
	maxSigns = 100

	characterNotInRepertoire sqlerr.Code = "22021"
	statementTooComplex      sqlerr.Code = "54001"
)

var errTooDeep = sqlerr.New(statementTooComplex, "the statement nests more than %d levels deep", maxDepth)

// guardScanner refuses text that is unsafe even to cut into tokens.
func guardScanner(sql string, maxBytes int) error {
	switch {
	case len(sql) > maxBytes:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the SQL has %d bytes, and the limit is %d", len(sql), maxBytes)
	case strings.IndexByte(sql, 0) >= 0 || !utf8.ValidString(sql):
		return sqlerr.New(characterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	case len(sql) > maxDepth && hasLongOperator(sql):
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the SQL has a run of more than %d operators", maxSigns)
	}
	return nil
}

// guard refuses text that nests too deeply. It gives a bound on the number of its tokens.
func guard(sql string, maxBytes int) (tokens int, err error) {
	if err := guardScanner(sql, maxBytes); err != nil || len(sql) <= maxDepth {
		return len(sql), err
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return 0, syntaxError(err)
	}
	if height(scanned.GetTokens()) > maxDepth {
		return 0, errTooDeep
	}
	return len(scanned.GetTokens()), nil
}

// hasLongOperator finds a run of operator characters that is slow to scan. A run ends where a
// line comment starts, so a rule of dashes passes.
func hasLongOperator(sql string) bool {
	signs := 0
	for i := range len(sql) {
		switch c := sql[i]; {
		case c == '-' && i > 0 && sql[i-1] == '-':
		case c == '+' || c == '-' || c == '/':
			if signs++; signs > maxSigns {
				return true
			}
		case strings.IndexByte("*<>=~!@#%^&|`?", c) < 0:
			signs = 0
		}
	}
	return false
}

// level is the text between a pair of brackets, or between CASE and END.
type level struct {
	isCase   bool
	betweens int // the BETWEENs that have yet to meet their AND
	chain    int // set operations and joins, which nest across commas, ANDs and ORs
	run      int // operators and keywords in the current item of a list
	nested   int // the tallest bracket in that item
	tallest  int // the tallest finished item
}

func (l *level) endItem() { l.tallest, l.run, l.nested = max(l.tallest, l.run+l.nested), 0, 0 }

func (l *level) height() int { return 1 + l.chain + max(l.tallest, l.run+l.nested) }

// count takes in a token that opens and closes nothing.
func (l *level) count(token, next pg.Token) {
	switch token {
	case pg.Token_IDENT, pg.Token_ICONST, pg.Token_FCONST, pg.Token_SCONST, pg.Token_PARAM, pg.Token_ASCII_46:
	case pg.Token_BETWEEN:
		l.betweens++
	case pg.Token_AND:
		if l.betweens > 0 {
			l.betweens--
			l.run++
		} else {
			l.endItem()
		}
	case pg.Token_ASCII_44, pg.Token_OR, pg.Token_WHEN:
		l.endItem()
	case pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT:
		l.chain++
		l.endItem()
	case pg.Token_JOIN:
		// It may also name a function or a type, amid operators. No name follows it there.
		l.chain++
		if next == pg.Token_IDENT {
			l.endItem()
		}
	default:
		l.run++
	}
}

// nesting is the levels that are open, outermost first.
type nesting []level

func (n *nesting) top() *level { return &(*n)[len(*n)-1] }

func (n *nesting) close() {
	if len(*n) > 1 {
		inner := *n.top()
		*n = (*n)[:len(*n)-1]
		if inner.isCase { // A chain in it is the outer level's: CASE and END were the labels of columns.
			n.top().chain, inner.chain = n.top().chain+inner.chain, 0
		}
		n.top().nested = max(n.top().nested, inner.height())
	}
}

// height estimates how tall the tree of some tokens can be. Lists are flat however long they are,
// so it adds up only the operators and keywords within one item.
func height(tokens []*pg.ScanToken) int {
	open, tallest, afterDot := nesting{{}}, 0, false
	for i, scanned := range tokens {
		token := scanned.GetToken()
		switch {
		case token == pg.Token_SQL_COMMENT || token == pg.Token_C_COMMENT:
			continue
		case afterDot && scanned.GetKeywordKind() != pg.KeywordKind_NO_KEYWORD: // a name, as in t.end
		case token == pg.Token_ASCII_40 || token == pg.Token_ASCII_91 || token == pg.Token_CASE:
			open = append(open, level{isCase: token == pg.Token_CASE})
		case token == pg.Token_END_P && open.top().isCase:
			open.close()
		case token == pg.Token_ASCII_41 || token == pg.Token_ASCII_93:
			for open.top().isCase { // CASE was a column's label.
				open.close()
			}
			open.close()
		case token == pg.Token_ASCII_59 && len(open) == 1:
			tallest, open[0] = max(tallest, open[0].height()), level{}
		default:
			open.top().count(token, tokens[min(i+1, len(tokens)-1)].GetToken())
		}
		afterDot = token == pg.Token_ASCII_46
	}
	for len(open) > 1 {
		open.close()
	}
	return max(tallest, open[0].height())
}
