package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// consumed lists the fields of each kind of node that the binder reads. Any other that is set is
// refused, so that no part of a statement is ignored, even after the parser has learned new syntax.
// A kind that is not listed is refused where the binder meets it. TestConsumedFieldsAreRead keeps
// the list true.
var consumed = map[protoreflect.Name]string{
	"SelectStmt": `distinct_clause into_clause target_list from_clause where_clause group_clause group_distinct having_clause window_clause
		values_lists sort_clause limit_offset limit_count limit_option locking_clause with_clause op all larg rarg`,
	"WithClause":      "ctes recursive",
	"CommonTableExpr": "ctename aliascolnames ctematerialized ctequery search_clause cycle_clause",
	"CTESearchClause": "search_col_list search_breadth_first search_seq_column",
	"CTECycleClause":  "cycle_col_list cycle_mark_column cycle_mark_value cycle_mark_default cycle_path_column",
	"ResTarget":       "name indirection val",
	"RangeVar":        "catalogname schemaname relname inh alias",
	"RangeSubselect":  "lateral subquery alias",
	"RangeFunction":   "ordinality functions alias coldeflist",
	"JoinExpr":        "jointype is_natural larg rarg using_clause join_using_alias quals alias",
	"Alias":           "aliasname colnames",
	"SortBy":          "node sortby_dir sortby_nulls use_op",
	"GroupingSet":     "kind content",
	"GroupingFunc":    "args",
	"WindowDef":       "name refname partition_clause order_clause frame_options start_offset end_offset",
	"LockingClause":   "locked_rels wait_policy",

	"A_Const":          "ival fval boolval sval bsval isnull",
	"ColumnRef":        "fields",
	"ParamRef":         "number",
	"TypeCast":         "arg type_name",
	"TypeName":         "names pct_type typmods array_bounds",
	"CollateClause":    "arg collname",
	"A_Expr":           "kind name lexpr rexpr",
	"BoolExpr":         "boolop args",
	"NullTest":         "arg nulltesttype",
	"BooleanTest":      "arg booltesttype",
	"CaseExpr":         "arg args defresult",
	"CaseWhen":         "expr result",
	"CoalesceExpr":     "args",
	"MinMaxExpr":       "op args",
	"FuncCall":         "funcname args agg_order agg_filter over agg_within_group agg_star agg_distinct func_variadic",
	"NamedArgExpr":     "arg name",
	"SQLValueFunction": "op typmod",
	"SubLink":          "sub_link_type testexpr oper_name subselect",
	"A_ArrayExpr":      "elements",
	"RowExpr":          "args row_format",
	"A_Indirection":    "arg indirection",
	"A_Indices":        "is_slice lidx uidx",

	"JsonObjectConstructor": "exprs output",
	"JsonArrayConstructor":  "exprs output absent_on_null",
	"JsonFuncExpr":          "op context_item pathspec output wrapper quotes on_empty on_error",
	"JsonArrayAgg":          "constructor arg absent_on_null",
	"JsonObjectAgg":         "constructor arg",
	"JsonAggConstructor":    "output agg_filter agg_order over",
	"JsonIsPredicate":       "expr item_type",
	"JsonTable":             "context_item pathspec columns on_error alias",
	"JsonTableColumn":       "coltype name type_name pathspec format wrapper quotes columns on_empty on_error",
}

// immaterial lists the fields that cannot change an answer: how something was spelled, what the
// grammar always sets alike, and what only the stand-in's writes may hold.
var immaterial = map[protoreflect.Name]string{
	"RangeVar":        "relpersistence",
	"RangeFunction":   "lateral is_rowsfrom", // A function is always lateral.
	"LockingClause":   "strength",
	"TypeName":        "typemod",
	"FuncCall":        "funcformat",
	"NamedArgExpr":    "argnumber",
	"JsonTable":       "lateral",
	"JsonIsPredicate": "format",
}

var known = func() map[protoreflect.Name][]string {
	all := map[protoreflect.Name][]string{}
	for kind, fields := range consumed {
		all[kind] = strings.Fields(fields + " " + immaterial[kind])
	}
	return all
}()

// vetted refuses a tree that has a field which the binder does not read.
func vetted[T proto.Message](tree T) T {
	walk(tree, func(node proto.Message) {
		if fields, listed := known[node.ProtoReflect().Descriptor().Name()]; listed {
			only(node, fields...)
		}
	})
	return tree
}

// only refuses a node that has other fields than these.
func only(node proto.Message, fields ...string) {
	if field := unread(node, fields...); field != "" {
		refuse("%s in this %s", strings.ToUpper(strings.ReplaceAll(field, "_", " ")), node.ProtoReflect().Descriptor().Name())
	}
}

// unread names the first field of a node that is set and is not one of these.
func unread(node proto.Message, fields ...string) string {
	message := node.ProtoReflect()
	all := message.Descriptor().Fields()
	for i := range all.Len() {
		if name := string(all.Get(i).Name()); name != "location" && !slices.Contains(fields, name) && message.Has(all.Get(i)) {
			return name
		}
	}
	return ""
}

// eachField visits the fields of a node that are set, in order, and each item of a list by itself.
func eachField(node proto.Message, visit func(protoreflect.FieldDescriptor, protoreflect.Value)) {
	message := node.ProtoReflect()
	one := func(field protoreflect.FieldDescriptor) {
		switch {
		case field == nil || !message.Has(field):
		case field.IsList():
			list := message.Get(field).List()
			for i := range list.Len() {
				visit(field, list.Get(i))
			}
		default:
			visit(field, message.Get(field))
		}
	}
	if _, wraps := node.(*pg.Node); wraps { // It is one of hundreds of kinds.
		one(message.WhichOneof(message.Descriptor().Oneofs().Get(0)))
		return
	}
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		one(fields.Get(i))
	}
}

// walk visits each node of a tree.
func walk(tree proto.Message, visit func(proto.Message)) {
	visit(tree)
	eachField(tree, func(field protoreflect.FieldDescriptor, v protoreflect.Value) {
		if field.Message() != nil {
			walk(v.Message().Interface(), visit)
		}
	})
}

// walk is the function of that name, for a tree that may be walked again at each level around it. It spends steps.
func (b *Binder) walk(tree proto.Message, visit func(proto.Message)) {
	const nodesPerStep = 4
	visited := 0
	walk(tree, func(node proto.Message) {
		if visited++; visited%nodesPerStep == 0 {
			b.budget.Spend(1)
		}
		visit(node)
	})
}

// holds reports whether a tree has a node of the kind T.
func holds[T proto.Message](b *Binder, tree proto.Message) (found bool) {
	b.walk(tree, func(node proto.Message) {
		_, is := node.(T)
		found = found || is
	})
	return found
}
