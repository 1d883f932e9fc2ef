package sqlerr

import "strings"

const maxMessageBytes = 4 << 10

// Shorten bounds an error's message, which may quote a computed value of megabytes.
func Shorten(message string) string {
	if len(message) <= maxMessageBytes {
		return message
	}
	return strings.ToValidUTF8(message[:maxMessageBytes-len("…")], "") + "…"
}
