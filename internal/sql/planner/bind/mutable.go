package bind

import (
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL lets an index or a generated column have only what is immutable. It goes by what each
// function is declared to be, once it has put the bodies of simple SQL functions in place of their calls.

// Mutable reports whether the text that has been bound so far has something stable or volatile.
func (b *Binder) Mutable() bool { return b.mutable }

// restoreMutable is deferred over text that PostgreSQL does not look into.
func (b *Binder) restoreMutable(before bool) { b.mutable = before }

// hasMutableText reports whether a type's function for text, "in" or "out", is not immutable.
func (b *Binder) hasMutableText(t value.Type, way string) bool {
	return t.Array || len(b.rules.Mutable[string(t.Base)+"_"+way]) > 0
}
