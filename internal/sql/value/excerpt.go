package value

import "regexp"

// Excerpt quotes the start of a text for the message of a data exception, none of which a policy shows.
func Excerpt(text string) string { return `"` + shortened(text) + `"` }

// Literal is Excerpt for a refusal or an undefined object. A policy shows those, WithoutLiterals.
func Literal(text string) string { return `'` + shortened(text) + `'` }

// literals runs to the last quote, since a text may hold any.
var literals = regexp.MustCompile(`(?s)(^| )'.*'`)

// WithoutLiterals hides what Literal has put in a message.
func WithoutLiterals(message string) string {
	return literals.ReplaceAllString(message, "${1}<hidden>")
}

func shortened(text string) string {
	if end := RuneOffset(text, 200); end < len(text) {
		return text[:end] + "..."
	}
	return text
}
