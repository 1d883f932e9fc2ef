package builtin

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A value of an opaque type is held as the text that its output function gave. This file has what
// is known of such texts.

// opaqueText gives what turns the output of an opaque type into its cast to text. It is nil for
// the many types in which those are the same.
func opaqueText(t value.Type) conversion {
	if t.Array || t.Base != value.BaseOpaque || t.Name != "pg_catalog.inet" {
		return nil
	}
	// The output of a single address leaves out the mask, and its cast does not.
	return func(v value.Value) (value.Value, error) {
		switch inet := v.Str(); {
		case strings.Contains(inet, "/"):
			return v, nil
		case strings.Contains(inet, ":"):
			return value.Text(inet + "/128"), nil
		default:
			return value.Text(inet + "/32"), nil
		}
	}
}

// losesText reports whether a cast to text shows more than the type's output, which is all that the
// log has. The output of xml drops the declaration.
func losesText(t value.Type) bool { return t.Base == value.BaseOpaque && t.Name == "pg_catalog.xml" }
