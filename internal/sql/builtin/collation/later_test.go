package collation

import (
	"bytes"
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// ICU 73 moved the quotes, which are not in the setup's sample. A later release may move them back.
func TestALaterICUIsNotTrustedWithWhatItMayHaveMoved(t *testing.T) {
	compare := func(version string) (int, error) {
		key, err := Order(catalog.Collation{Provider: "icu", Locale: "und", Version: version})
		testkit.Check(t, err)
		curly, curlyErr := key(nil, "’a")
		straight, straightErr := key(nil, "'b")
		return bytes.Compare(curly, straight), errors.Join(curlyErr, straightErr)
	}
	before, _ := compare("153.120")
	if after, _ := compare("153.120.73"); after == before {
		t.Fatal("releases 72 and 73 order the quotes alike")
	}
	var wrong error
	if _, err := compare("153.200"); err == nil {
		wrong = errors.New("they are ordered for an unknown release, which nothing has asked about them")
	}
	testkit.KnownBug(t, "known-38", wrong)
}
