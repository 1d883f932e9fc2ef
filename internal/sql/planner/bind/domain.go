package bind

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// toDomain makes a value of a domain out of one of its base type, which must meet its constraints.
func (s *scope) toDomain(o operand, domain *catalog.Domain) operand {
	if o.domain = domain.Schema + "." + domain.Name; o.derivation != explicit {
		o.collation = cmp.Or(domain.Collation, o.collation)
	}
	return s.once(o, func(o operand) operand {
		checked := o.expr
		for _, check := range slices.Backward(s.domainChecks(domain, o)) {
			checked = logical.If(check.Holds, checked, logical.Raise(check.Err))
		}
		return o.as(checked)
	})
}

func (s *scope) domainChecks(domain *catalog.Domain, o operand) []plan.Check {
	var checks []plan.Check
	if domain.NotNull {
		checks = append(checks, plan.Check{
			Holds: logical.NotNull(o.expr), Err: sqlerr.New(notNullViolation, "domain %s does not allow null values", domain.Name),
		})
	}
	inner := s.storedText().seeing(namespace{columns: []*column{{name: "value", operand: o}}}, "check constraints")
	for _, check := range domain.Checks {
		checks = append(checks, plan.Check{
			Holds: inner.constraint(check),
			Err:   sqlerr.New(checkViolation, "value for domain %s violates check constraint %q", domain.Name, check.Name),
		})
	}
	return checks
}

// constraint is true unless a CHECK is false.
func (s *scope) constraint(check *catalog.Check) expr {
	return inside(s.Binder, "constraint "+strconv.Quote(check.Name), func() expr {
		return &plan.Coalesce{Terms: []expr{s.boundBy(check.Bindings).condition(s.expression(check.Expr), "CHECK"), logical.True}}
	})
}
