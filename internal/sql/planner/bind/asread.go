package bind

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file holds the constraints of domains that PostgreSQL checks as it reads a literal or a parameter,
// whether or not a row reaches it.

// eachElement computes a check for each element of an array, which is its only argument.
type eachElement struct{ array, check expr }

func (e *eachElement) Describe() (string, []expr) { return "each element", []expr{e.array, e.check} }

func (e *eachElement) Eval(env *plan.Env) (value.Value, error) {
	array, err := e.array.Eval(env)
	if err != nil || array.IsNull() {
		return value.Null, err
	}
	defer func(args []value.Value) { env.Args = args }(env.Args)
	for _, element := range array.Elements() {
		env.Args = []value.Value{element}
		if _, err := e.check.Eval(env); err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}

// elementsAsRead checks the elements of a literal or a parameter, if they are of a domain. PostgreSQL does that
// as it reads the text. It is nil if there is nothing to check, or if that takes a table.
func (s *scope) elementsAsRead(o operand, written string) expr {
	for written != "" {
		domain, array := s.domainOf(written)
		written = domain.Over
		if !array || !o.typ.Array {
			continue
		}
		element := operand{expr: &plan.Arg{}, typ: o.typ.Element()}
		check, ok := closed(logical.Force(s.guards(element, "", domain.Schema+"."+domain.Name)...))
		if list, known := closed(o.expr); ok && known {
			return &eachElement{list, check}
		}
		break
	}
	return nil
}

// readLiteral fails if `written` is a literal, and its value o has an element that breaks a domain.
func (s *scope) readLiteral(written, o operand, domain string) {
	if _, isConstant := logical.Constant(written.expr); !isConstant || written.typ != unknownType {
		return
	}
	if check := s.elementsAsRead(o, domain); check != nil {
		if err := s.firstFailure([]expr{check}); err != nil {
			logical.Fail(err)
		}
	}
}

// readParameter adds the checks of a parameter whose type is a domain, or an array of one.
func (s *scope) readParameter(o operand, domain string) {
	for _, check := range append([]expr{s.elementsAsRead(o, domain)}, s.guards(o, "", domain)...) {
		if check, ok := closed(check); ok && check != nil {
			s.paramChecks = append(s.paramChecks, &early{check})
		}
	}
}
