package primary

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/lab/primary/copyio"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Copy is a COPY statement that is ready to run, as the SELECT or INSERT that it stands for.
type Copy struct {
	// In is set for COPY FROM.
	In     bool
	Format copyio.Format

	session   *Session
	statement *Statement
	role      string
}

// IsCopy reports whether the statement must be run through StartCopy.
func (st *Statement) IsCopy() bool { return st.node.GetCopyStmt() != nil }

// StartCopy plans a COPY.
func (s *Session) StartCopy(st *Statement) (*Copy, error) {
	stmt := st.node.GetCopyStmt()
	switch {
	case s.block.failed:
		return nil, errAborted
	case stmt.Filename != "" || stmt.WhereClause != nil:
		return nil, sqlerr.Unsupported("COPY with a file, a program or WHERE")
	}
	leave, err := s.enter()
	if err != nil {
		return nil, err
	}
	defer leave()
	c := &Copy{In: stmt.IsFrom, session: s, role: s.role(), statement: newStatement(stmt.Query, nil)}
	var columns []plan.ResultColumn
	if stmt.Relation != nil {
		if columns, err = c.useTable(stmt); err != nil {
			return nil, err
		}
	}
	if c.statement.query == nil {
		return nil, sqlerr.Unsupported("COPY from this kind of statement")
	}
	p, err := s.tx.Plan(c.statement.query, c.role)
	if err != nil {
		return nil, err
	}
	c.statement.Columns, c.statement.announced = p.Columns, true
	if !c.In {
		columns = p.Columns
	}
	if !c.In && len(p.Params) > 0 {
		return nil, sqlerr.New("42P02", "COPY takes no parameters")
	}
	c.Format, err = copyFormat(columns, stmt.Options)
	return c, err
}

func (c *Copy) useTable(stmt *pg.CopyStmt) (columns []plan.ResultColumn, err error) {
	cat := c.session.tx.Catalog()
	t := cat.TableNamed(cmp.Or(stmt.Relation.Schemaname, "public"), stmt.Relation.Relname)
	if t == nil {
		return nil, sqlerr.New(sqlerr.UndefinedTable, "table %q does not exist", stmt.Relation.Relname)
	}
	indexes, err := ddl.FindColumns(t, stmt.Attlist)
	if err != nil {
		return nil, err
	}
	for i, column := range t.Columns {
		if len(stmt.Attlist) == 0 && !column.Dropped && column.Generated == "" {
			indexes = append(indexes, i)
		}
	}
	var names, params []string
	for i, index := range indexes {
		columns = append(columns, plan.ResultColumn{Name: t.Columns[index].Name, Type: t.Columns[index].Type})
		names, params = append(names, ddl.Quote(t.Columns[index].Name)), append(params, "$"+strconv.Itoa(i+1))
	}
	sql := fmt.Sprintf("SELECT %s FROM %s", strings.Join(names, ", "), ddl.Qualified(&t.Object))
	if c.In {
		sql = fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)", ddl.Qualified(&t.Object), strings.Join(names, ", "), strings.Join(params, ", "))
	} else if role := cat.Role(c.role); readsEverything(role) && role.BypassRLS && pgoutput.Published(t) {
		c.role = Superuser // The engine needs no grant to copy what its slot shows it anyway.
	}
	statements, err := parseScript(sql, nil)
	c.statement = statements[0]
	return columns, err
}

func copyFormat(columns []plan.ResultColumn, nodes []*pg.Node) (copyio.Format, error) {
	options := map[string]string{}
	for _, node := range nodes {
		options[node.GetDefElem().Defname] = ddl.OptionText(node.GetDefElem().Arg)
	}
	return copyio.NewFormat(columns, options)
}

// Run copies the rows, to w or from r, and returns the command tag.
func (c *Copy) Run(w io.Writer, r io.Reader) (tag string, err error) {
	defer c.session.startWork()()
	var result txn.Result
	if c.In {
		start := c.session.tx.Mark()
		err = c.Format.Read(r, func(values []value.Value) error {
			result.Count++
			_, err := c.session.run(c.statement, txn.Call{Role: c.role, Params: values, Partial: true})
			return cmp.Or(err, context.Cause(c.session.running))
		})
		if err == nil {
			err = c.session.tx.EnforceSince(c.session.running, start)
		}
	} else {
		err = c.Format.Write(w, func(each func([]value.Value) error) (err error) {
			result, err = c.session.run(c.statement, txn.Call{Role: c.role, Each: each})
			return err
		})
	}
	return "COPY " + strconv.Itoa(result.Count), err
}
