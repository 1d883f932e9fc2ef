package check

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

// Query is a statement, and where it was found.
type Query struct {
	// Source is a file's path, "stdin" or "argument N".
	Source string `json:"source"`
	Line   int    `json:"line"`
	SQL    string `json:"sql"`
	// Name, Roles and the names of Params are from the comments "-- @name" and "-- @roles" above it. With no roles it is for all.
	Name   string   `json:"name,omitempty"`
	Roles  []string `json:"roles,omitempty"`
	Params []string `json:"params,omitempty"`
}

// Read gathers the statements that a command's arguments stand for. Each is a file, a directory
// of .sql files, "-" for stdin, or SQL itself. One that holds no statement is an error, so that
// a wrong path cannot pass a check.
func Read(arguments []string, stdin io.Reader) (queries []Query, err error) {
	for i, argument := range arguments {
		var found []Query
		switch _, statErr := os.Stat(argument); {
		case argument == "-":
			found, err = readScript("stdin", stdin)
		case statErr != nil && strings.ContainsAny(argument, " \t\n") && !isScript(argument):
			found, err = readScript(fmt.Sprint("argument ", i+1), strings.NewReader(argument))
		default:
			found, err = readPath(argument)
		}
		if err != nil {
			return nil, err
		}
		if len(found) == 0 {
			return nil, fmt.Errorf("found no query in %s", argument)
		}
		queries = append(queries, found...)
	}
	return queries, nil
}

func readPath(path string) ([]Query, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return readDirectory(path)
	}
	return readFile(path)
}

func isScript(path string) bool { return strings.EqualFold(filepath.Ext(path), ".sql") }

func readDirectory(dir string) (queries []Query, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !isScript(path) {
			return err
		}
		found, err := readFile(filepath.Join(dir, path))
		queries = append(queries, found...)
		return err
	})
	return queries, err
}

func readFile(path string) ([]Query, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readScript(path, file)
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

func readScript(source string, r io.Reader) ([]Query, error) {
	text, err := io.ReadAll(textfile.NewReader(r))
	if err != nil {
		return nil, err
	}
	script := lineEnds.Replace(string(text))
	pieces, err := parse.Split(script)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	queries, line, counted := make([]Query, len(pieces)), 1, 0
	for i, piece := range pieces {
		line, counted = line+strings.Count(script[counted:piece.Offset], "\n"), piece.Offset
		queries[i] = Query{Source: source, Line: line, SQL: piece.SQL}
	}
	return queries, annotate(source, script, pieces, queries)
}
