package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Walk calls visit with each message of a tree, and descends into those for which it returns true.
func Walk(m proto.Message, visit func(proto.Message) bool) {
	if !visit(m) {
		return
	}
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				Walk(v.List().Get(i).Message().Interface(), visit)
			}
		default:
			Walk(v.Message().Interface(), visit)
		}
		return true
	})
}

// mentionedColumns lists the column names in an expression over one table.
func mentionedColumns(expr *pg.Node) (names []string) {
	Walk(expr, func(m proto.Message) bool {
		if ref, ok := m.(*pg.ColumnRef); ok && !slices.Contains(names, lastWord(ref.Fields)) {
			names = append(names, lastWord(ref.Fields))
		}
		return true
	})
	return names
}

func lastWord(path []*pg.Node) string { return path[len(path)-1].GetString_().GetSval() }

// outputName is the name that an expression gives its column, or "" if that is not plain.
func outputName(expr *pg.Node) string {
	switch n := expr.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return lastWord(n.ColumnRef.Fields)
	case *pg.Node_FuncCall:
		return lastWord(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		return outputName(n.TypeCast.Arg)
	default:
		return ""
	}
}

// calls lists the calls of functions in a tree.
func calls(tree *pg.Node) (all []*pg.FuncCall) {
	Walk(tree, func(m proto.Message) bool {
		if call, ok := m.(*pg.FuncCall); ok {
			all = append(all, call)
		}
		return true
	})
	return all
}
