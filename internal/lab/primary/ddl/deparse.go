package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// statementText is SQL that parses to the same tree. Deparse leaves out some parentheses that
// matter, so its text is checked, and failing that written with parentheses around every operand.
func statementText(stmt *pg.Node) (string, error) {
	text, err := deparse(stmt)
	if err != nil || parsesTo(text, stmt) {
		return text, err
	}
	mark := "parenthesis"
	for strings.Contains(text, mark) {
		mark += "_x"
	}
	marked := proto.CloneOf(stmt)
	markOperands(marked, mark)
	if text, err = deparse(marked); err != nil {
		return "", err
	}
	if text = strings.ReplaceAll(text, mark+"(", "("); !parsesTo(text, stmt) {
		return "", sqlerr.Unsupported("storing this definition, whose text would change, on the stand-in,")
	}
	return text, nil
}

func deparse(stmt *pg.Node) (string, error) {
	tree, err := pg.Parse("") // An empty tree, with the version that Deparse demands.
	if err != nil {
		return "", err
	}
	tree.Stmts = []*pg.RawStmt{{Stmt: stmt}}
	return pg.Deparse(tree)
}

// markOperands puts a call of the function mark wherever parentheses may be needed.
func markOperands(tree *pg.Node, mark string) {
	operands, bare := map[*pg.Node]bool{}, map[*pg.Node]bool{}
	Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.A_Indirection:
			operands[n.Arg] = n.Arg.GetAIndirection() == nil
		case *pg.TypeCast:
			operands[n.Arg] = true
		case *pg.CollateClause:
			operands[n.Arg] = true
		case *pg.RangeFunction:
			for _, call := range n.Functions {
				bare[call.GetList().GetItems()[0]] = true
			}
		case *pg.Node:
			operands[n] = operands[n] || isOperation(n) && !bare[n]
		}
		return true
	})
	for n, wanted := range operands {
		if wanted {
			n.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(mark)}, []*pg.Node{{Node: n.Node}}, 0).Node
		}
	}
}

func isOperation(n *pg.Node) bool {
	switch n.Node.(type) {
	case *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_SubLink, *pg.Node_CollateClause, *pg.Node_JsonIsPredicate:
		return true
	}
	return n.GetFuncCall().GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX
}

func parsesTo(text string, stmt *pg.Node) bool {
	stmts, err := parse.Script(text)
	return err == nil && len(stmts) == 1 && proto.Equal(essence(stmts[0].Stmt), essence(stmt))
}

// essence is a copy of a tree without what only tells how it was spelled.
func essence(tree *pg.Node) *pg.Node {
	tree = proto.CloneOf(tree)
	Walk(tree, func(m proto.Message) bool {
		message := m.ProtoReflect()
		message.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
			if strings.HasSuffix(string(field.Name()), "location") {
				message.Clear(field)
			}
			return true
		})
		return true
	})
	return tree
}

// exprText is the SQL of an expression, or "" for nil. Only whole statements can be deparsed.
func exprText(expr *pg.Node) (string, error) {
	if expr == nil {
		return "", nil
	}
	text, err := statementText(selectOf(expr))
	return strings.TrimPrefix(text, "SELECT "), err
}

// rowExprText is exprText where an expression may read one row at most.
func rowExprText(expr *pg.Node) (string, error) {
	subquery := false
	Walk(expr, func(m proto.Message) bool {
		_, is := m.(*pg.SubLink)
		subquery = subquery || is
		return expr != nil
	})
	if subquery {
		return "", sqlerr.New(sqlerr.FeatureNotSupported, "cannot use subquery in a default, a constraint, an index, a generated column or USING")
	}
	return exprText(expr)
}

func selectOf(expr *pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		TargetList:  []*pg.Node{pg.MakeResTargetNodeWithVal(expr, 0)},
		Op:          pg.SetOperation_SETOP_NONE,
		LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}}}
}
