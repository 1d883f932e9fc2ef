package bind

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// printedFields lists those of a value of a composite type, which is held as its text. It is nil if they are not known.
//
// Stored text cannot select them: it is not described again when they are renamed.
func (s *scope) printedFields(o operand) (fields []*column) {
	if !o.typ.Composite || o.typ.Array || o.typ.Naming || s.stored {
		return nil
	}
	for _, n := range readings(s.database.identify(o.typ, "")) {
		if t := s.catalog.Type(n.Schema, n.Name); t != nil && fields == nil {
			for i, declared := range t.Fields {
				c := s.declaredColumn(declared)
				c.expr = s.storedValue(call(printedField(o.typ, i, c.typ), o.expr), c.typ)
				fields = append(fields, c)
			}
		}
	}
	return fields
}

// fieldOf selects a field of such a value, or of a record.
func (s *scope) fieldOf(o operand, name string) operand {
	if c := findColumn(s.printedFields(o), name); c != nil {
		return c.operand
	}
	return fieldNamed(o, name)
}

func printedField(whole value.Type, index int, t value.Type) *builtin.Func {
	return &builtin.Func{
		Name: fmt.Sprint("printed field ", index), Args: []value.Type{whole}, Result: t, Strict: true,
		Eval: func(args []value.Value) (value.Value, error) {
			v := value.StoredField(t, args[0].Str(), index)
			return v, v.Err()
		},
	}
}
