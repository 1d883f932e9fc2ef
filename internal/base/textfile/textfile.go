// Package textfile reads text however an editor saved it. Those on Windows start it with a byte order mark.
package textfile

import (
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader gives the text as UTF-8, with no mark.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// File is the bytes that a path held when it was read.
type File struct{ Path, Content string }

// Read reads whole files.
func Read(paths ...string) (files []File, err error) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files = append(files, File{path, string(content)})
	}
	return files, nil
}
