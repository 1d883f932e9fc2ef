package pgwire

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// portal is a statement with its parameters, and the rows of its result that are not yet sent.
type portal struct {
	statement *primary.Statement
	params    []value.Value
	formats   []int16
	result    primary.Result
	executed  bool
}

// query runs a simple query.
func (c *conn) query(script string) error {
	c.releaseSnapshot()
	if command := c.replicationCommand(script); command != nil {
		return command()
	}
	statements, err := c.session.Parse(script)
	if err != nil {
		return err
	}
	for i, st := range statements {
		if err := c.session.Describe(st); err != nil {
			return err
		}
		p := &portal{statement: st}
		if err := c.begin(p); err != nil {
			return err
		}
		if i == len(statements)-1 { // Nothing is reported as done before it is committed.
			if err := c.session.Sync(); err != nil {
				return err
			}
		}
		if p.result.Columns != nil {
			c.describeRows(p.result.Columns, nil)
		}
		c.sendRows(p, 0)
	}
	return nil
}

// unreadTypes are those whose values would change if a parameter's type were inferred, as it is for other unknown ones.
var unreadTypes = map[uint32]string{18: `"char"`, 790: "money", 1266: "timetz"}

// extended handles a message of the extended protocol other than Sync and Flush.
func (c *conn) extended(message pgproto3.FrontendMessage) error {
	switch m := message.(type) {
	case *pgproto3.Parse:
		types := make([]value.Type, len(m.ParameterOIDs))
		for i, oid := range m.ParameterOIDs {
			if name := unreadTypes[oid]; name != "" {
				return sqlerr.Unsupported("a parameter of type %s, on the stand-in,", name)
			}
			if t, ok := value.TypeOfOID(oid, -1); ok && t.Base != value.BaseUnknown {
				types[i] = t
			}
		}
		return c.acknowledge(&pgproto3.ParseComplete{}, c.session.Prepare(m.Name, m.Query, types))
	case *pgproto3.Bind:
		return c.acknowledge(&pgproto3.BindComplete{}, c.bind(m))
	case *pgproto3.Describe:
		return c.describe(m)
	case *pgproto3.Execute:
		p, err := c.portal(m.Portal)
		if err == nil {
			err = c.begin(p)
		}
		if err == nil {
			c.sendRows(p, int(m.MaxRows))
		}
		return err
	case *pgproto3.Close:
		if m.ObjectType == 'S' {
			c.session.Deallocate(m.Name)
		} else {
			delete(c.portals, m.Name)
		}
		return c.acknowledge(&pgproto3.CloseComplete{}, nil)
	default:
		return unexpected(message)
	}
}

func unexpected(message pgproto3.FrontendMessage) error {
	return fatal{sqlerr.New(sqlerr.ProtocolViolation, "unexpected message %T", message)}
}

func (c *conn) acknowledge(message pgproto3.BackendMessage, err error) error {
	if err == nil {
		c.send(message)
	}
	return err
}

func (c *conn) portal(name string) (*portal, error) {
	if p := c.portals[name]; p != nil {
		return p, nil
	}
	return nil, sqlerr.New("34000", "portal %q does not exist", name)
}

// formatOf reads a list of format codes, in which none means text and one stands for all.
func formatOf(formats []int16, index int) int16 {
	if len(formats) == 0 {
		return pgproto3.TextFormat
	}
	return formats[min(index, len(formats)-1)]
}

func (c *conn) bind(m *pgproto3.Bind) error {
	st, err := c.session.Prepared(m.PreparedStatement)
	if err != nil {
		return err
	}
	if len(m.Parameters) != len(st.Params) {
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d",
			len(m.Parameters), m.PreparedStatement, len(st.Params))
	}
	p := &portal{statement: st, params: make([]value.Value, len(st.Params)), formats: slices.Clone(m.ResultFormatCodes)}
	for i, data := range m.Parameters {
		switch {
		case data == nil:
		case formatOf(m.ParameterFormatCodes, i) == pgproto3.BinaryFormat:
			p.params[i], err = value.ParseBinary(st.Params[i], data)
		default:
			p.params[i], err = value.Parse(st.Params[i], string(data))
		}
		if err != nil {
			return err
		}
	}
	c.portals[m.DestinationPortal] = p
	return nil
}

func (c *conn) describe(m *pgproto3.Describe) error {
	if m.ObjectType == 'P' {
		p, err := c.portal(m.Name)
		if err == nil {
			c.describeRows(p.statement.Columns, p.formats)
		}
		return err
	}
	st, err := c.session.Prepared(m.Name)
	if err != nil {
		return err
	}
	description := &pgproto3.ParameterDescription{}
	for _, t := range st.Params {
		description.ParameterOIDs = append(description.ParameterOIDs, t.OID())
	}
	c.send(description)
	c.describeRows(st.Columns, nil)
	return nil
}

func (c *conn) describeRows(columns []plan.ResultColumn, formats []int16) {
	if columns == nil {
		c.send(&pgproto3.NoData{})
		return
	}
	description := &pgproto3.RowDescription{}
	for i, column := range columns {
		description.Fields = append(description.Fields, pgproto3.FieldDescription{
			Name: []byte(column.Name), DataTypeOID: column.Type.OID(), DataTypeSize: -1, TypeModifier: column.Type.Mod - 1, Format: formatOf(formats, i),
		})
	}
	c.send(description)
}

// begin runs a portal's statement, unless it has run.
func (c *conn) begin(p *portal) (err error) {
	switch {
	case p.executed:
	case p.statement.IsCopy():
		p.result.Tag, err = c.copy(p.statement)
	default:
		p.result, err = c.session.Execute(p.statement, p.params)
	}
	p.executed = err == nil
	return err
}

// sendRows sends at most limit rows, or all if it is zero, and says whether there are more.
func (c *conn) sendRows(p *portal, limit int) {
	r := &p.result
	if limit <= 0 || limit > len(r.Rows) {
		limit = len(r.Rows)
	}
	if limit > 0 {
		c.sendData(r, r.Rows[:limit], p.formats)
	}
	switch r.Rows = r.Rows[limit:]; {
	case len(r.Rows) > 0:
		c.send(&pgproto3.PortalSuspended{})
	case r.Tag == "":
		c.send(&pgproto3.EmptyQueryResponse{})
	default:
		c.send(&pgproto3.CommandComplete{CommandTag: []byte(r.Tag)})
	}
}

func (c *conn) sendData(r *primary.Result, rows []value.Row, formats []int16) {
	message, buffer := &pgproto3.DataRow{Values: make([][]byte, len(r.Output))}, make([]byte, 0, 256)
	for _, row := range rows {
		buffer = buffer[:0]
		for i, column := range r.Output {
			start := len(buffer)
			switch v := row.Value(column); {
			case v.IsNull():
				message.Values[i] = nil
				continue
			case formatOf(formats, i) == pgproto3.BinaryFormat:
				buffer = value.AppendBinary(buffer, r.Columns[i].Type, v)
			default:
				buffer = value.AppendText(buffer, v)
			}
			message.Values[i] = buffer[start:]
		}
		c.send(message)
	}
}
