// Package claimpath reads an operator's name for a claim. Flags, settings and revocations all name claims through it,
// because a name that finds nothing looks like a token without that claim, and so fails in silence.
package claimpath

import (
	"fmt"
	"iter"
	"regexp"
	"strings"
)

// Path is a JSON pointer such as /app_metadata/role, or a name such as app_metadata.role. In a name, each dot or slash
// may lead into an object or be part of a key, as it is in a URL. The zero Path finds nothing.
type Path struct{ text string }

// foreign finds what only another syntax means by itself: JSONPath, PostgREST's, SQL's or a shell's.
var foreign = regexp.MustCompile(`^[.$\s]|[.\s]$|\.\.|[\[\]{}"'\\]|->|#>`)

// badPointer finds an empty key, a stray space or an unknown escape.
var badPointer = regexp.MustCompile(`//|[/\s]$|~([^01]|$)`)

// Parse refuses a text that is likely meant otherwise than it would be read.
func Parse(text string) (Path, error) {
	path, wrong := Path{text}, foreign
	if path.isPointer() {
		wrong = badPointer
	}
	if text == "" || wrong.MatchString(text) {
		return Path{}, fmt.Errorf("%q does not name a claim: write app_metadata.role, or a JSON pointer such as /app_metadata/role, which can spell any key", text)
	}
	return path, nil
}

// Stored reads a text that was taken before, perhaps by a release that refused less.
func Stored(text string) Path { return Path{text} }

func (p Path) String() string { return p.text }

func (p Path) isPointer() bool { return strings.HasPrefix(p.text, "/") }

var unescape = strings.NewReplacer("~1", "/", "~0", "~")

// Steps gives each key that the path may begin with, the longest first, and what then follows. That is zero at the end.
func (p Path) Steps() iter.Seq2[string, Path] {
	return func(yield func(string, Path) bool) {
		if p.isPointer() {
			key, _, _ := strings.Cut(p.text[1:], "/")
			yield(unescape.Replace(key), Path{p.text[1+len(key):]})
			return
		}
		if p.text == "" || !yield(p.text, Path{}) {
			return
		}
		for end := len(p.text) - 2; end > 0; end-- {
			if rest := (Path{p.text[end+1:]}); strings.IndexByte("./", p.text[end]) >= 0 && !rest.isPointer() && !yield(p.text[:end], rest) {
				return
			}
		}
	}
}

// Find gives all that a path leads to from a token's claims. members gives what a value has under a key.
func Find[T any](path Path, from T, members func(of T, key string) []T) (found []T) {
	for key, rest := range path.Steps() {
		for _, member := range members(from, key) {
			if rest == (Path{}) {
				found = append(found, member)
			} else {
				found = append(found, Find(rest, member, members)...)
			}
		}
	}
	return found
}
