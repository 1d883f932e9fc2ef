// Package doctest runs the samples in the documentation as a reader would.
package doctest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Sample is a fenced block that names a language other than text.
type Sample struct {
	Line     int
	Language string
	Code     string
}

// Samples reads those of a page, whose path is from Root.
func Samples(t testing.TB, path string) (samples []Sample) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(testkit.Root(), path))
	testkit.Check(t, err)
	var open *Sample
	var indent string
	for i, line := range strings.Split(string(text), "\n") {
		before, language, found := strings.Cut(line, "```")
		switch fence := found && strings.TrimSpace(before) == ""; {
		case fence && open == nil:
			open, indent = &Sample{Line: i + 1, Language: language}, before
		case fence:
			if open.Language != "" && open.Language != "text" {
				samples = append(samples, *open)
			}
			open = nil
		case open != nil:
			open.Code += strings.TrimPrefix(line, indent) + "\n"
		}
	}
	return samples
}

// Page hands out the samples of one page.
type Page struct {
	t    testing.TB
	path string
	left []Sample
}

// Open reads a page. A test that passes without taking all of its samples fails.
func Open(t testing.TB, path string) *Page {
	t.Helper()
	p := &Page{t: t, path: path, left: Samples(t, path)}
	t.Cleanup(func() {
		if t.Failed() || t.Skipped() {
			return
		}
		for _, sample := range p.left {
			t.Errorf("%s:%d: no test takes this sample:\n%s", path, sample.Line, sample.Code)
		}
	})
	return p
}

// Take gives the first sample that has these words and has not been taken.
func (p *Page) Take(words string) string {
	p.t.Helper()
	for i, sample := range p.left {
		if strings.Contains(sample.Code, words) {
			p.left = append(p.left[:i], p.left[i+1:]...)
			return sample.Code
		}
	}
	p.t.Fatalf("%s has no further sample with %q", p.path, words)
	return ""
}

// TakeAll gives every sample that has these words and has not been taken.
func (p *Page) TakeAll(words string) (codes []string) {
	for _, sample := range append([]Sample(nil), p.left...) {
		if strings.Contains(sample.Code, words) {
			codes = append(codes, p.Take(words))
		}
	}
	return codes
}
