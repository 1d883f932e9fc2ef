package primary

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Statement is one parsed statement of a session.
type Statement struct {
	// Params and Columns are set by Describe. Columns is nil if the statement gives no rows.
	Params  []value.Type
	Columns []plan.ResultColumn

	// node is nil for the empty statement.
	node *pg.Node
	// query is set for the statements that have a plan, and verb starts their tag.
	query *txn.Statement
	verb  string
	// announced is set if the client may have been told Columns, which must then not change.
	announced bool
}

// Result is what a statement gave.
type Result struct {
	txn.Result
	// Tag is the command tag, such as "UPDATE 3". It is "" for the empty statement.
	Tag string
}

func newStatement(node *pg.Node, params []value.Type) *Statement {
	st := &Statement{node: node, Params: params}
	switch node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		st.verb = "SELECT "
	case *pg.Node_InsertStmt:
		st.verb = "INSERT 0 "
	case *pg.Node_UpdateStmt:
		st.verb = "UPDATE "
	case *pg.Node_DeleteStmt:
		st.verb = "DELETE "
	default:
		return st
	}
	st.query = &txn.Statement{Node: node, Params: params}
	return st
}

// statementCache spares parsing and planning to clients that send the same short text again
// without preparing it. It lasts for one catalog, as the parameters' types are inferred once.
type statementCache struct {
	catalog *catalog.Catalog
	byText  map[string][]*Statement
}

const (
	cachedStatements = 64
	cachedTextBytes  = 4 << 10
)

// Parse splits a script into its statements.
func (s *Session) Parse(script string) ([]*Statement, error) {
	cache := &s.parsed
	if cat := s.tx.Catalog(); cat != cache.catalog || len(cache.byText) >= cachedStatements {
		*cache = statementCache{cat, map[string][]*Statement{}}
	}
	if statements, ok := cache.byText[script]; ok {
		return statements, nil
	}
	statements, err := parseScript(script, nil)
	if err == nil && len(script) <= cachedTextBytes {
		cache.byText[script] = statements
	}
	return statements, err
}

// parseScript gives the empty statement for a script that has none.
func parseScript(script string, params []value.Type) (statements []*Statement, err error) {
	raw, err := parse.Script(script)
	for _, stmt := range raw {
		statements = append(statements, newStatement(stmt.Stmt, params))
	}
	if len(raw) == 0 {
		statements = append(statements, newStatement(nil, params))
	}
	return statements, err
}

// Prepare parses and describes one statement, and keeps it under a name. A zero type is inferred.
func (s *Session) Prepare(name, sql string, params []value.Type) (err error) {
	if name != "" && s.prepared[name] != nil {
		return sqlerr.New("42P05", "prepared statement %q already exists", name)
	}
	delete(s.prepared, name)
	var statements []*Statement
	if name == "" && !slices.ContainsFunc(params, func(t value.Type) bool { return t != value.Type{} }) {
		statements, err = s.Parse(sql)
	} else {
		statements, err = parseScript(sql, params)
	}
	switch {
	case err != nil:
		return err
	case len(statements) > 1:
		return sqlerr.New(sqlerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	if err := s.Describe(statements[0]); err != nil {
		return err
	}
	s.prepared[name], statements[0].announced = statements[0], true
	return nil
}

// Prepared finds a prepared statement.
func (s *Session) Prepared(name string) (*Statement, error) {
	if st := s.prepared[name]; st != nil {
		return st, nil
	}
	return nil, sqlerr.New("26000", "prepared statement %q does not exist", name)
}

// Deallocate forgets a prepared statement.
func (s *Session) Deallocate(name string) { delete(s.prepared, name) }

// Describe finds a statement's parameters and columns.
func (s *Session) Describe(st *Statement) error {
	if s.block.failed && !endsFailure(st.node) {
		return errAborted
	}
	if show := st.node.GetVariableShowStmt(); show != nil {
		st.Columns = []plan.ResultColumn{{Name: show.Name, Type: value.Of(value.BaseText)}}
	}
	if st.query == nil {
		return nil
	}
	leave, err := s.enter()
	if err != nil {
		return err
	}
	defer leave()
	p, err := s.tx.Plan(st.query, s.role())
	if err == nil {
		st.Params, st.Columns, st.announced = p.Params, p.Columns, false
	}
	return err
}

// Execute runs a statement that was described, other than COPY. Outside BEGIN and COMMIT, its
// effect waits for Sync.
func (s *Session) Execute(st *Statement, params []value.Value) (Result, error) {
	if s.block.failed && !endsFailure(st.node) {
		return Result{}, errAborted
	}
	defer s.startWork()()
	if st.query == nil {
		s.open()
		return s.utility(st)
	}
	if len(params) != len(st.Params) {
		return Result{}, sqlerr.New("42P02", "the statement has %d parameters, and %d were given", len(st.Params), len(params))
	}
	result, err := s.run(st, txn.Call{Role: s.role(), Params: params})
	return Result{Result: result, Tag: st.verb + strconv.Itoa(result.Count)}, err
}

func (s *Session) run(st *Statement, call txn.Call) (txn.Result, error) {
	leave, err := s.enter()
	if err != nil {
		return txn.Result{}, err
	}
	defer leave()
	call.Check = func(p *plan.Write) error {
		if st.announced && !slices.Equal(p.Columns, st.Columns) {
			return sqlerr.New(sqlerr.FeatureNotSupported, "cached plan must not change result type")
		}
		if slices.ContainsFunc(p.Steps, func(step *plan.Step) bool { return step.Action != plan.Keep }) {
			return s.mayWrite()
		}
		return nil
	}
	result, err := s.tx.Run(s.running, st.query, call)
	if err != nil {
		err = cmp.Or(context.Cause(s.running), err)
	}
	return result, err
}
