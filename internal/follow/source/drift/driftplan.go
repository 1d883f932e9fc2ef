package drift

import (
	"context"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

// Only a planned query reads a generated column, and planning simplifies the table's index and statistics expressions.
// That runs a function whose arguments are all constant, and puts the body of one in SQL in place of its call. The
// engine must not run a less trusted role's function, so this file tells when planning runs none.

// listUntrusted gives the functions of less trusted roles that a table's indexes and statistics call.
// Each comes with whether it is known to run nothing when it is inlined, apart from what the text of its body names.
const listUntrusted = `SELECT DISTINCT concat(p.oid), pronargdefaults = 0 AND (NOT inlined OR NOT EXISTS (
			SELECT FROM fanlight.distrusted WHERE (classid, objid) = (p.tableoid, p.oid)) AND NOT EXISTS (
			SELECT FROM pg_type t WHERE t.oid = ANY (array_append(proargtypes::oid[], prorettype)) AND NOT (typtype = 'b' AND
				(t.oid < 16384 OR typelem = 0 AND pg_has_role(typowner, fanlight.publisher(), 'USAGE'))))),
		CASE WHEN inlined THEN prosrc ELSE '' END
	FROM pg_depend d LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
	JOIN pg_proc p ON p.oid = CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid ELSE oprcode::oid END
	JOIN pg_language l ON l.oid = prolang, LATERAL (SELECT lanname = 'sql' AND NOT prosecdef AND proconfig IS NULL) i (inlined)
	WHERE NOT pg_has_role(proowner, fanlight.publisher(), 'USAGE') AND (d.classid, d.objid) IN (
		SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = $1
		UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = $1)`

// namesUntrusted tests whether any name is that of such a function, or of a type or table, whose input can run a domain's check.
const namesUntrusted = `SELECT EXISTS (SELECT FROM pg_type WHERE typname = ANY ($1::name[]) AND oid >= 16384) OR EXISTS (
	SELECT FROM pg_proc WHERE proname = ANY ($1::name[]) AND NOT pg_has_role(proowner, fanlight.publisher(), 'USAGE'))`

const listExpressions = `SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = $1
	UNION ALL SELECT concat(stxexprs) FROM pg_statistic_ext WHERE stxrelid = $1`

// PlansWithoutUntrusted reports whether planning a query on a table runs no function of a less trusted role.
func PlansWithoutUntrusted(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (bool, error) {
	type function struct {
		ID    string
		Inert bool
		Body  string
	}
	rows, _ := conn.Query(ctx, listUntrusted, uint32(table.ID))
	functions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[function])
	if err != nil || len(functions) == 0 {
		return err == nil, err
	}
	var untrusted, named []string
	for _, f := range functions {
		names, complete := parse.Qualified(f.Body) // The engine's search path has only what is built in.
		if !f.Inert || !complete {
			return false, nil
		}
		untrusted, named = append(untrusted, f.ID), append(named, names...)
	}
	var reaches bool
	if err := conn.QueryRow(ctx, namesUntrusted, named).Scan(&reaches); err != nil || reaches {
		return false, err
	}
	rows, _ = conn.Query(ctx, listExpressions, uint32(table.ID))
	trees, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return err == nil && !slices.ContainsFunc(trees, func(tree string) bool { return readTree(tree).mayRun(untrusted) }), err
}

// treeNode is a node of a pg_node_tree.
type treeNode struct {
	kind string
	// function is the OID of the one that it calls, if any.
	function string
	null     bool
	children []*treeNode
}

// treeToken keeps a character after a backslash in its word, as PostgreSQL does.
var treeToken = regexp.MustCompile(`(?s)[{}()]|(\\.|[^\s{}()\\])+`)

// readTree gives a node that holds those in the text.
func readTree(text string) *treeNode {
	open, previous := []*treeNode{{}}, ""
	for _, token := range treeToken.FindAllString(text, -1) {
		switch node := open[len(open)-1]; {
		case token == "{":
			child := &treeNode{}
			node.children, open = append(node.children, child), append(open, child)
		case token == "}" && len(open) > 1:
			open = open[:len(open)-1]
		case previous == "{":
			node.kind = token
		case previous == ":funcid" || previous == ":opfuncid":
			node.function = token
		case previous == ":constisnull":
			node.null = token == "true"
		}
		previous = token
	}
	return open[0]
}

// mayRun reports whether simplifying the node could call one of some functions.
func (n *treeNode) mayRun(functions []string) bool {
	// An operator's function is zero until it has been looked up. A row comparison does not have it at all.
	if n.function == "0" || n.kind == "ROWCOMPAREEXPR" || n.kind == "ROWCOMPARE" {
		return true
	}
	if slices.Contains(functions, n.function) && (n.kind != "FUNCEXPR" || !slices.ContainsFunc(n.children, (*treeNode).varies)) {
		return true
	}
	return slices.ContainsFunc(n.children, func(child *treeNode) bool { return child.mayRun(functions) })
}

// varies reports whether the node is sure not to be simplified to a constant.
func (n *treeNode) varies() bool {
	const firstOwnOID = 16384
	switch n.kind {
	case "VAR":
		return true
	case "FUNCEXPR", "OPEXPR": // The application's function could ignore its arguments.
		if id, err := strconv.Atoi(n.function); err != nil || id >= firstOwnOID {
			return false
		}
	case "COALESCEEXPR":
		return len(n.children) > 0 && n.children[0].varies()
	case "RELABELTYPE", "COERCEVIAIO", "COLLATEEXPR":
	default:
		return false
	}
	// A strict function of a constant NULL is constant.
	some := false
	for _, child := range n.children {
		if child.varies() {
			some = true
		} else if child.kind != "CONST" || child.null {
			return false
		}
	}
	return some
}
