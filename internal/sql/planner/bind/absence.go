package bind

import (
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// An answer may rest on a name that stands for nothing, as when a handler catches that error. On PostgreSQL such an object
// can come and go unseen, and the reader of the log finds it only under the names that it searches. See catalog.Function.Words.

// searched reports whether the reader of the log searches for a name in the current text while nothing has it.
func (s *scope) searched(name string) bool {
	if !s.catalog.OnPostgreSQL() || s.stored {
		return true
	}
	if s.routine != nil {
		s.budget.Spend(len(s.routine.Body) / 16)
		for word := range s.routine.Words() {
			if word == name {
				return true
			}
		}
	}
	return false
}

// missing comes before the error for an object that was not found, whose schema may be empty.
func (s *scope) missing(schema, name string) {
	if s.searched(name) && (schema == "" || isSystem(schema) || s.searched(schema)) {
		return
	}
	if s.settings.catching {
		refuse("catching the absence of %s, which the function's body does not spell out,", dotted(schema, name))
	}
	if s.routine != nil { // Only some rows may lead to the error.
		s.catalog.NoteBuiltName()
	}
}

// missingRelation is missing for a table or a view.
func (s *scope) missingRelation(schema, name string) {
	s.missing(schema, name)
	refuseIf(s.settings.catching && s.catalog.HasIndexOrSequence(name), "catching the absence of a table with the name of the index or sequence "+name)
}

// missingRoutine is missing for a function or an operator. Syntax can stand for a built-in one, and those are always searched for.
func (s *scope) missingRoutine(schema, name string, builtIn map[resolve.Name][]*resolve.Routine) {
	if builtIn[resolve.Name{Schema: systemSchema, Name: name}] == nil {
		s.missing(schema, name)
	}
}

// missingAccessor is for f(row), which is row.f only while there is no such function. The names of relations' columns and of
// composite types' fields are searched for.
func (s *scope) missingAccessor(row operand, name string) {
	refuseIf(row.rowType == "" && !row.typ.Composite && !s.searched(name), name+"(…) for a field of a subquery's row, in place of (…)."+name+",")
}
