package node

import (
	"encoding/json"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var errNotUnicode = sqlerr.New("22021", `invalid byte sequence for encoding "UTF8": the body must be UTF-8, with no half of a surrogate pair`)

// readJSON reads a request's body, and has malformed describe any error of syntax. It refuses text that is not Unicode,
// which encoding/json would replace in silence.
func readJSON(from io.Reader, malformed func(error) error) (body json.RawMessage, err error) {
	if err := json.NewDecoder(from).Decode(&body); err != nil {
		return nil, malformed(err)
	}
	if !jsontext.Value(body).IsValid(jsontext.AllowDuplicateNames(true)) {
		return nil, errNotUnicode
	}
	return body, nil
}
