package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// unstoredRow is the ctid of a row that an INSERT has yet to store. Policies test for it so that RETURNING can show
// a row before a trigger has granted access to it.
const unstoredRow = "(4294967295,0)"

// testsUnstored matches that comparison for a policy's own row. No row that a subscription reads has that ctid.
func (s *scope) testsUnstored(schema, operator string, column, literal *pg.Node) bool {
	if s.mode != Live || !s.printed() || len(s.expanding) == 0 || schema != "" || operator != "=" && operator != "<>" {
		return false
	}
	cast := literal.GetTypeCast()
	return slices.Equal(names(column.GetColumnRef().GetFields()), []string{"ctid"}) && // In a subquery, it is printed with its table.
		len(s.entries) == 1 && s.entries[0].table != nil && s.entries[0].scan == nil &&
		cast.GetArg().GetAConst().GetSval().GetSval() == unstoredRow && slices.Equal(names(cast.GetTypeName().GetNames()), []string{"tid"}) &&
		s.chooseOperator(operator, "tid", "tid").Of.system != nil && s.altered("tideq", nil) == nil && s.altered("tidne", nil) == nil
}

// isOnlyForUnstored matches such a test by =. What stands beside it in an AND is never reached, and is often most of the policy.
func (s *scope) isOnlyForUnstored(node *pg.Node) bool {
	test := node.GetAExpr()
	return test.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Equal(names(test.GetName()), []string{"="}) && s.testsUnstored("", "=", test.GetLexpr(), test.GetRexpr())
}
