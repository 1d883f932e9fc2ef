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
	// Canonical is set if it was found by its name. It stays the same when only the file's spacing, comments or case change.
	Canonical string `json:"-"`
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
	_, err = byName(queries)
	return queries, err
}

func readPath(path string) ([]Query, error) {
	files, err := Files(path)
	if err != nil {
		return nil, err
	}
	return queriesOf(files)
}

func isScript(path string) bool { return strings.EqualFold(filepath.Ext(path), ".sql") }

// isCompanion reports whether a name is that of Emacs's lock of a file, or of macOS's attributes of one.
func isCompanion(name string) bool {
	return strings.HasPrefix(name, ".#") || strings.HasPrefix(name, "._")
}

// Files reads a file, or the .sql files below a directory.
func Files(path string) ([]textfile.File, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return textfile.Read(path)
	}
	var paths []string
	err := fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && isScript(name) && !isCompanion(entry.Name()) {
			paths = append(paths, filepath.Join(path, name))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return textfile.Read(paths...)
}

func queriesOf(files []textfile.File) (queries []Query, err error) {
	for _, file := range files {
		found, err := readScript(file.Path, strings.NewReader(file.Content))
		if err != nil {
			return nil, err
		}
		queries = append(queries, found...)
	}
	return queries, nil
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
