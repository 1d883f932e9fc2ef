package workload

import (
	"cmp"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/parse"
)

// A piece is a stretch of a file that psql or pgbench treats as one thing.
type piece struct {
	kind pieceKind
	// text is a variable's name, a command without its backslash, or else the text itself.
	text string
	line int
}

type pieceKind int

const (
	pieceSQL pieceKind = iota
	pieceBlank
	pieceVariable
	pieceCommand
	pieceSemicolon
)

var (
	// opaque matches SQL in which a colon, a semicolon or a backslash means nothing special: a
	// string, a quoted name, a word or a cast.
	opaque      = regexp.MustCompile(`^(?s:[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|[\pL_][\pL\d_$]*|::)`)
	blank       = regexp.MustCompile(`^(?:\s+|--[^\r\n]*)`)
	dollarQuote = regexp.MustCompile(`^\$(?:[\pL_][\pL\d_]*)?\$`)
	variable    = regexp.MustCompile(`^:[\pL_][\pL\d_]*`)
	// A command ends with its line, unless the line ends with a backslash.
	command = regexp.MustCompile(`^\\(?:\\\r?\n|[^\r\n])*`)
)

// scan cuts text into pieces. As in psql, a :name that is not defined stays text where SQL itself
// may have a colon, as in a[1:n]. Anywhere else it is a variable, so that the caller can name it.
func scan(text string, defined func(name string) bool) []piece {
	var pieces []piece
	line, brackets := 1, 0
	for text != "" {
		kind, n := nextPiece(text)
		p := piece{kind: kind, text: text[:n], line: line}
		switch {
		case p.text == "[":
			brackets++
		case p.text == "]":
			brackets--
		case kind == pieceVariable && brackets > 0 && !defined(p.text[1:]):
			p.kind = pieceSQL
		case kind == pieceVariable || kind == pieceCommand:
			p.text = p.text[1:]
		}
		pieces = append(pieces, p)
		line += strings.Count(text[:n], "\n")
		text = text[n:]
	}
	return pieces
}

// nextPiece measures the piece that text starts with. What is left open runs to the end, and the
// database reports it.
func nextPiece(text string) (kind pieceKind, length int) {
	if m := opaque.FindString(text); m != "" {
		return pieceSQL, len(m)
	}
	if m := blank.FindString(text); m != "" {
		return pieceBlank, len(m)
	}
	if m := variable.FindString(text); m != "" {
		return pieceVariable, len(m)
	}
	if m := command.FindString(text); m != "" {
		return pieceCommand, len(m)
	}
	if tag := dollarQuote.FindString(text); tag != "" {
		_, rest, _ := strings.Cut(text[len(tag):], tag)
		return pieceSQL, len(text) - len(rest)
	}
	switch {
	case strings.HasPrefix(text, "/*"):
		return pieceBlank, commentLength(text)
	case text[0] == ';':
		return pieceSemicolon, 1
	default:
		return pieceSQL, 1
	}
}

// commentLength measures a block comment, which may nest.
func commentLength(text string) int {
	depth := 0
	for i := 0; i+1 < len(text); i++ {
		switch text[i : i+2] {
		case "/*":
			depth++
			i++
		case "*/":
			i++
			if depth--; depth == 0 {
				return i + 1
			}
		}
	}
	return len(text)
}

// substitute puts the sizes into SQL, as psql does.
func substitute(sql string, sizes map[string]number) (string, error) {
	defined := func(name string) bool { _, ok := sizes[name]; return ok }
	var out []byte
	for _, p := range scan(sql, defined) {
		switch {
		case p.kind == pieceCommand:
			return "", fmt.Errorf(`line %d: \%s is a psql command, and only SQL is allowed here`, p.line, p.text)
		case p.kind != pieceVariable:
			out = append(out, p.text...)
		case defined(p.text):
			out = sizes[p.text].appendText(out)
		default:
			return "", fmt.Errorf("line %d: the size has no variable :%s", p.line, p.text)
		}
	}
	return string(out), nil
}

// fileStatement is a statement of schema.sql or seed.sql.
type fileStatement struct {
	sql string
	// creates is the quoted name of the table that it creates, if it does.
	creates string
}

func readSQL(folder fs.FS, name string, sizes map[string]number) ([]fileStatement, error) {
	text, err := readText(folder, name)
	if err != nil {
		return nil, err
	}
	sql, err := substitute(string(text), sizes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	trees, err := parse.Script(sql)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	statements := make([]fileStatement, len(trees))
	for i, tree := range trees {
		s := &statements[i]
		s.sql = sql[tree.GetStmtLocation():]
		if tree.GetStmtLen() > 0 {
			s.sql = s.sql[:tree.GetStmtLen()]
		}
		if table := tree.GetStmt().GetCreateStmt().GetRelation(); table != nil {
			s.creates = pgx.Identifier{cmp.Or(table.GetSchemaname(), "public"), table.GetRelname()}.Sanitize()
		}
	}
	return statements, nil
}

// headline is the start of a statement on one line, without comments.
func headline(sql string) string {
	const most = 60
	var words strings.Builder
	for _, p := range scan(sql, func(string) bool { return false }) {
		if p.kind == pieceBlank {
			p.text = " "
		}
		words.WriteString(p.text)
	}
	text := []rune(strings.Join(strings.Fields(words.String()), " "))
	if len(text) > most {
		return string(text[:most]) + "…"
	}
	return string(text)
}
