package bind

import (
	"slices"
	"strconv"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (b *Binder) domainOf(written string) (domain *catalog.Domain, array bool) {
	domain, array = b.catalog.DomainOf(written)
	refuseIf(domain == nil, "the domain "+written)
	return domain, array
}

// ofType is NULL as a declared type, which is the base of a domain unless that is "".
func (b *Binder) ofType(t value.Type, domain string) operand {
	o := operand{expr: logical.Null, typ: t, domain: domain}
	if domain != "" {
		d, _ := b.domainOf(domain)
		o.collation = d.Collation
	}
	return o
}

// toDomain makes a value of a domain out of one of its base type, which was of the domain `from`.
func (s *scope) toDomain(o operand, from, domain string) operand {
	if typed := s.ofType(o.typ, domain); typed.collation != nil && o.derivation != explicit {
		o.collation, o.derivation = typed.collation, implicit
	}
	o.domain = domain
	if domain == "" {
		return o
	}
	return s.once(o, func(o operand) operand { return o.as(logical.After(s.guards(o, from, domain), o.expr)) })
}

// guards lists the expressions that fail unless o may become a value of a domain. As in PostgreSQL,
// one that is of that domain already is not checked again.
func (s *scope) guards(o operand, from, domain string) []expr {
	if from == domain {
		return nil
	}
	defer s.restoreMutable(s.mutable)
	var guards []expr
	for _, check := range s.domainChecks(domain, o) {
		s.late++
		if !alwaysHolds(check.Holds) {
			guards = append(guards, logical.If(check.Holds, logical.Null, logical.Raise(check.Err)))
			if s.routine != nil {
				s.routine.checksDomain = true
			}
		}
	}
	return guards
}

// alwaysHolds reports whether a condition on constants alone is true, as most constraints are for NULL.
func alwaysHolds(condition expr) bool {
	if sum := logical.Summarize(condition); !sum.Plain() || sum.Input || sum.Session || len(sum.Reads) > 0 || sum.Size > 64 {
		return false
	}
	holds, _ := logical.Catch(func() bool {
		return logical.Must((&plan.Env{Meter: plan.Meter{MaxBytes: 1 << 16}}).Holds(condition))
	})
	return holds
}

// domainChecks lists the constraints of a domain and of those below it, in PostgreSQL's order.
func (s *scope) domainChecks(written string, o operand) []plan.Check {
	var elements, notNull, checks []plan.Check
	for written != "" {
		domain, array := s.domainOf(written)
		if array {
			elements = s.elementChecks(domain, o, func(element operand) operand { return element })
			break
		}
		if domain.NotNull && notNull == nil {
			notNull = []plan.Check{{Holds: logical.NotNull(o.expr), Err: sqlerr.New(notNullViolation, "domain %s does not allow null values", domain.Name)}}
		}
		subject := &column{name: "value", operand: s.ofType(o.typ, domain.Over).as(o.expr)}
		inner := s.storedText().seeing(namespace{columns: []*column{subject}}, "check constraints")
		checks = append(logical.Each(domain.Checks, func(check *catalog.Check) plan.Check {
			return plan.Check{
				Holds: inner.constraint(check),
				Err:   sqlerr.New(checkViolation, "value for domain %s violates check constraint %q", domain.Name, check.Name),
			}
		}), checks...)
		written = domain.Over
	}
	return slices.Concat(elements, notNull, checks)
}

// elementChecks gives a check that raises the error of the first element that breaks a constraint.
func (s *scope) elementChecks(domain *catalog.Domain, array operand, convert func(operand) operand) []plan.Check {
	if isNullConstant(array) {
		return nil
	}
	refuseIf(!array.typ.Array, "a conversion to an array of the domain "+domain.Name)
	rows := s.setFunction("unnest", []operand{array})
	guards := s.guards(convert(rows.columns[0].operand), "", domain.Schema+"."+domain.Name)
	if len(guards) == 0 {
		return nil
	}
	return []plan.Check{{
		Holds: logical.Not(exists(logical.Filter(rows.Rel, logical.Force(guards...)))),
		Err:   sqlerr.New(checkViolation, "an element violates a constraint of domain %s", domain.Name),
	}}
}

// constraint is true unless a CHECK is false.
func (s *scope) constraint(check *catalog.Check) expr {
	defer func(constants []expr) { s.constants = constants }(s.constants)
	refuseFor("constraint "+strconv.Quote(check.Name), check.Unsupported)
	return inside(s.Binder, "constraint "+strconv.Quote(check.Name), func() expr {
		return &plan.Coalesce{Terms: []expr{s.boundBy(check.Bindings).condition(s.expression(check.Expr), "CHECK"), logical.True}}
	})
}
