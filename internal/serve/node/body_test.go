package node

import (
	"errors"
	"strings"
	"testing"
)

func TestABodyThatIsNotUnicodeIsRefused(t *testing.T) {
	for text, want := range map[string]error{
		"caf\xe9": errNotUnicode, `\ud83d`: errNotUnicode, `\ude00\ud83d`: errNotUnicode,
		"café": nil, `\ud83d\ude00`: nil, `\\ud83d`: nil, "\ufffd": nil,
	} {
		if _, err := readJSON(strings.NewReader(`{"params": ["`+text+`"]}`), badBody); !errors.Is(err, want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
