package node

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"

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

// decodeBody refuses a field that it does not know, since that would go unheeded.
func decodeBody(w http.ResponseWriter, r *http.Request, fields string, into any) error {
	malformed := func(err error) error {
		return sqlerr.New(sqlerr.ProtocolViolation, "want a JSON object with %s: %v", fields, err)
	}
	body, err := readJSON(http.MaxBytesReader(w, r.Body, maxBodyBytes), malformed)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return malformed(err)
	}
	return nil
}
