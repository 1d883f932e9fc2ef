package sqlgen

import "strconv"

// sqlType is a type by its name in SQL.
type sqlType string

const (
	integer   sqlType = "int"
	bigint    sqlType = "bigint"
	smallint  sqlType = "smallint"
	text      sqlType = "text"
	varchar   sqlType = "varchar(8)"
	char      sqlType = "char(3)"
	boolean   sqlType = "boolean"
	numeric   sqlType = "numeric(12,2)"
	float     sqlType = "float8"
	date      sqlType = "date"
	timestamp sqlType = "timestamptz"
	uuid      sqlType = "uuid"
	enum      sqlType = "stage"
	jsonb     sqlType = "jsonb"
	integers  sqlType = "int[]"
)

const (
	// smallInts is the number of users, of teams, and of values in most integer columns.
	smallInts = 4
	// ids is the number of keys of a table.
	ids = 14
)

// Common types are listed more than once.
var columnTypes = []sqlType{integer, integer, bigint, smallint, text, text, varchar, char, boolean, numeric, float, date, timestamp, uuid, enum, jsonb, integers}

// Sums of these floats are exact in any order, and equal values of any type print alike.
var domains = map[sqlType][]string{
	bigint:    {"-1", "0", "2", "3", "5000000000"},
	text:      {"", "a", "ab", "Ab", "b", "b c", "é"},
	smallint:  {"-3", "0", "1", "2"},
	varchar:   {"a", "a ", "b", "B"},
	char:      {"", "a", "ab", "b c"},
	boolean:   {"true", "false"},
	numeric:   {"-2.50", "0.00", "1.00", "1.25", "99.99"},
	float:     {"-1.5", "0.25", "1", "8"},
	date:      {"2023-12-31", "2024-01-31", "2024-02-29", "2024-03-01"},
	timestamp: {"2024-01-31 00:00:00+00", "2024-01-31 23:30:00.5+00", "2024-03-01 12:00:00+00"},
	uuid:      {"00000000-0000-0000-0000-000000000001", "7f000000-0000-0000-0000-000000000000", "ff000000-0000-0000-0000-0000000000aa"},
	enum:      {"new", "active", "done"},
	jsonb:     {`{}`, `{"k": 1}`, `{"k": 2, "s": "a"}`, `{"s": "b", "l": [1, 2]}`, `{"k": null}`},
	integers:  {"{}", "{1}", "{0,2}", "{3,1,1}", "{2,NULL}"},
}

// column is a column of a table, or a typed expression.
type column struct {
	sql     string
	typ     sqlType
	notNull bool
	// wide is set if it holds keys rather than small integers.
	wide bool
}

// text is a value for a column, as a parameter spells it.
func (g *Generator) text(c column) string {
	switch {
	case c.wide:
		return strconv.Itoa(g.rand.IntN(ids))
	case c.typ == integer:
		return strconv.Itoa(g.rand.IntN(smallInts))
	default:
		return pick(g, domains[c.typ]...)
	}
}

// literal is a value that gets its type from the column that it meets.
func (g *Generator) literal(c column) string {
	if c.typ == integer || c.typ == boolean {
		return g.text(c)
	}
	return "'" + g.text(c) + "'"
}

// constant is a value that has its type wherever it stands.
func (g *Generator) constant(t sqlType) string {
	return "(" + g.literal(column{typ: t}) + "::" + string(t) + ")"
}

// cell is a literal to store in a column.
func (g *Generator) cell(c column) string {
	if !c.notNull && g.chance(15) {
		return "NULL"
	}
	return g.literal(c)
}
