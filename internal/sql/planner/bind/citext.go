package bind

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
)

// citextSearch binds strpos, replace or split_part on citext, as the extension defines them.
func (s *scope) citextSearch(name string, args []operand) operand {
	text := func(i int) operand { return s.coerce(args[i], textType, builtin.Implicit).from(args...) }
	constant := func(text string) operand { return operand{expr: textConstant(text), typ: unknownType} }
	if name == "strpos" {
		return s.builtin(name, s.builtin("lower", text(0)), s.builtin("lower", text(1)))
	}
	pattern := s.builtin("regexp_replace", text(1), constant("([^a-zA-Z_0-9])"), constant(`\\\1`), constant("g"))
	if name == "replace" {
		return s.builtin("regexp_replace", text(0), pattern, text(2), constant("gi"))
	}
	return s.builtin("subscript", s.builtin("regexp_split_to_array", text(0), pattern, constant("i")), args[2])
}
