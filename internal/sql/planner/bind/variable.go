package bind

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	nullNotAllowed sqlerr.Code = "22004"
	notAssigned    sqlerr.Code = "55000"
)

// The values of plpgsql.variable_conflict, other than the one that makes a conflict an error.
const (
	useColumn   = "use_column"
	useVariable = "use_variable"
)

// variable finds a parameter or a variable by its name, which may be qualified by the function's or
// by its block's label.
func (r *routine) variable(parts []string) *column {
	if r == nil || len(parts) == 0 || len(parts) > 2 {
		return nil
	}
	for i, c := range slices.Backward(r.variables) {
		label := r.Name
		if i > r.parameters { // FOUND follows the parameters.
			label = r.labels[i]
		}
		if c.name == parts[len(parts)-1] && (len(parts) == 1 || parts[0] == label) || len(parts) == 1 && i < r.parameters && r.aliases[parts[0]] == i+1 {
			return c
		}
	}
	return nil
}

// variableRef finds the variable, or the field of one, that a name stands for. It gives nil if there is none.
func (s *scope) variableRef(parts []string) func() operand {
	if c := s.routine.variable(parts); c != nil {
		s.refuseShadowed(parts)
		return func() operand { return s.use(c) }
	}
	row, name := s.routine.variable(parts[:len(parts)-1]), parts[len(parts)-1]
	if row == nil || row.typ != recordType && !row.typ.Composite {
		return nil
	}
	return func() operand {
		o := fieldNamed(s.assignedRow(row), name)
		s.routine.fields.note(row.name+"."+name, o.typ)
		return o
	}
}

// fieldTypes notices a field that has another type each time a statement runs. PostgreSQL's answer
// then depends on which a session met first.
type fieldTypes struct {
	// statement is the text in hand.
	statement string
	seen      map[[2]string]value.Type
}

func (f *fieldTypes) note(field string, t value.Type) {
	if f == nil {
		return
	}
	earlier, seen := f.seen[[2]string{f.statement, field}]
	refuseIf(seen && earlier != t.Unmodified(), "the field "+field+", whose type depends on what the record was assigned,")
	f.seen[[2]string{f.statement, field}] = t.Unmodified()
}

func (s *scope) assignedRow(c *column) operand {
	if c.typ == recordType && c.shape == nil && c.expr == logical.Null {
		fail(notAssigned, "record %q is not assigned yet", c.name)
	}
	return s.opened(s.use(c))
}

// declaration is a variable's name and type.
type declaration struct {
	column
	notNull bool
}

// reserve makes a place for each variable. Until its block is entered, it has no name.
func (in *interpreter) reserve(variables []parse.Variable) {
	r := in.routine
	in.variables, in.returned, in.output = append(slices.Clip(variables), parse.Variable{}, parse.Variable{}), len(variables), len(variables)+1
	for _, v := range in.variables[r.parameters:] {
		var d declaration
		if len(r.variables) == r.parameters {
			d.name, d.operand = "found", boolean(logical.False)
		} else if v.IsSubject() {
			d.name, d.operand = v.Scalar.Name, in.ofType(int4Type, "")
		}
		in.declarations, r.variables = append(in.declarations, d), append(r.variables, &d.column)
	}
	r.labels = make([]string, len(r.variables))
}

// declare brings a variable of a block into being, and gives it its first value.
func (in *interpreter) declare(number int, label string) {
	var d declaration
	v := in.variables[number]
	d.expr = logical.Null
	if v.Record != nil {
		d.name, d.typ = v.Record.Name, recordType
	} else {
		d.name, d.operand, d.notNull = v.Scalar.Name, in.declared(strings.TrimSpace(v.Scalar.Type.Type.Name)), v.Scalar.NotNull
	}
	in.declarations[number], in.routine.labels[number] = d, label
	if v.Scalar == nil {
		in.put(number, &d.column)
		return
	}
	earlier := len(in.checks)
	err := in.whenRun(func() {
		if sql := v.Scalar.Default.Expr.Query; sql != "" {
			if d.typ.Base == value.BaseInterval && d.domain == "" && in.expression(sql).GetAConst().GetSval() != nil {
				sql = "(" + sql + "\n)::interval" // A default is read before its fields are applied.
			}
			in.assignText(number, sql)
		} else {
			in.set(number, operand{expr: logical.Null, typ: unknownType})
		}
	})
	if err != nil {
		in.checks = append(in.checks[:earlier], logical.Raise(err))
		in.put(number, &d.column)
	}
}

// assignText assigns an expression to a variable.
//
// A setting that Fanlight does not have is refused only if the variable is read. Otherwise it is
// there as a guard, which fails since a subscriber's session lacks the setting.
func (in *interpreter) assignText(number int, sql string) {
	o, refusal := logical.Catch(func() operand { return in.evaluate(sql) })
	if refusal == nil {
		in.set(number, in.share(o))
		return
	}
	d := in.declarations[number]
	name, optional := settingRead(in.statement("SELECT " + sql).GetSelectStmt())
	if !strings.HasPrefix(refusal.Error(), "the setting "+name+" is not supported") || d.typ != textType || d.domain != "" || d.notNull || in.handles {
		logical.Fail(refusal)
	}
	if _, isSet := in.loginSetting(name); !isSet && !optional {
		in.checks = append(in.checks, logical.Raise(sqlerr.New(sqlerr.UndefinedObject, "unrecognized configuration parameter %q: no claim is mapped to it", name)))
	}
	in.replace(number, d.operand)
	in.routine.variables[number].onUse = func() { logical.Fail(refusal) }
}

func (in *interpreter) assignElement(number int, assigned parse.Assignment) {
	d := in.declarations[number]
	refuseIf(in.holder(number) != number || !d.typ.Array || d.typ.Base == value.BaseOpaque || d.domain != "", "assigning to an element of anything but a plain array")
	array := in.use(in.routine.variables[number])
	index := in.assign(in.evaluate(assigned.Subscript), int4Type, "an array subscript")
	element := in.convert(in.evaluate(assigned.Value), in.ofType(d.typ.Element(), ""))
	in.set(number, in.share(d.as(call(builtin.SetElement(d.typ), array.expr, index.expr, element.expr))))
}

// settingRead matches a call of current_setting with literals. The name is "" for anything else.
func settingRead(stmt *pg.SelectStmt) (name string, optional bool) {
	if len(stmt.GetTargetList()) != 1 || unread(stmt, "target_list", "limit_option", "op") != "" {
		return "", false
	}
	c := stmt.GetTargetList()[0].GetResTarget().GetVal().GetFuncCall()
	args := append(slices.Clip(c.GetArgs()), nil)
	if !slices.Equal(names(c.GetFuncname()), []string{"current_setting"}) || len(args) < 2 || len(args) > 2 && args[1].GetAConst().GetBoolval() == nil {
		return "", false
	}
	return strings.ToLower(args[0].GetAConst().GetSval().GetSval()), args[1].GetAConst().GetBoolval().GetBoolval()
}

// declared gives NULL as a named type, as a column's or a variable's type, or as a table's row.
func (in *interpreter) declared(name string) operand {
	reference, suffix, copied := strings.Cut(name, "%")
	suffix = strings.ToLower(strings.TrimSpace(suffix))
	refuseIf(copied && suffix != "type" && suffix != "rowtype", "the type "+name)
	var parts []string
	if copied {
		parts = names(in.expression(reference).GetColumnRef().GetFields())
	} else {
		typeName := in.expression("NULL::" + reference).GetTypeCast().GetTypeName()
		t, domain := in.typeNamed(typeName)
		if !t.Composite || t.Array {
			return in.routine.collated(in.ofType(t, domain))
		}
		parts = strings.SplitN(t.Name, ".", 2)
		if row, known := in.fieldsOf(in.database.identify(t, domain)); known {
			return row
		}
		refuseIf(domain != "" || in.catalog.Type(qualified(parts)) != nil, "a variable of the composite type "+name)
	}
	var field string
	if suffix == "type" && len(parts) > 0 {
		if c := in.routine.variable(parts); c != nil {
			return in.declarations[slices.Index(in.routine.variables, c)].as(logical.Null)
		}
		parts, field = parts[:len(parts)-1], parts[len(parts)-1]
	}
	refuseIf(len(parts) == 0, "the type "+name)
	null := in.rowOf(qualified(parts))
	if field != "" {
		return fieldNamed(null, field)
	}
	return null
}

// rowOf gives NULL as a row of a table or a view.
func (s *scope) rowOf(schema, name string) operand {
	var relation catalog.Object
	var columns []*catalog.Column
	if table, view := s.lookup(&pg.RangeVar{Schemaname: schema, Relname: name}, ""); table != nil {
		s.catalog.NoteWholeRow(table.Name)
		relation, columns = table.Object, table.Columns
	} else {
		relation, columns = view.Object, view.Columns
	}
	return s.nullRow(relation.Schema+"."+relation.Name, columns)
}

// convert assigns to a variable like `to` as PL/pgSQL does: a row field by field, and other values
// through text if there is no cast.
func (in *interpreter) convert(o, to operand) operand {
	from := o.domain
	switch {
	case to.typ == recordType:
		return in.convertRow(o, to)
	case !in.converts(o, to.typ, builtin.Assignment):
		if o.typ != textType {
			o = operand{expr: in.outputText(o), typ: textType}
		}
		o = in.coerce(o, to.typ.Unmodified(), builtin.Explicit)
	}
	o = in.coerce(o, to.typ, builtin.Assignment)
	in.checks = append(append(in.checks, o.expr), in.guards(o, from, to.domain)...)
	return to.as(o.expr)
}

func (in *interpreter) convertRow(o, to operand) operand {
	if o.expr == logical.Null && o.shape == nil {
		return to.as(logical.Null)
	}
	o = in.opened(o)
	refuseIf(o.typ != recordType || o.shape == nil, "assigning a value whose fields are not known to a row")
	if to.shape == nil {
		in.checks = append(in.checks, exprsOf(in.expand(o))...)
		o.shape = logical.Each(o.shape, func(c *column) *column { return &column{name: c.name, operand: c.exported()} })
		return o
	}
	earlier, given := len(in.checks), in.expand(o)
	fields := make([]*column, len(to.shape))
	for i, c := range to.shape {
		field := operand{expr: logical.Null, typ: unknownType}
		if i < len(given) {
			field = given[i].operand
		}
		fields[i] = &column{name: c.name, operand: in.convert(field, c.operand)}
	}
	in.checks = append(in.checks, exprsOf(given[min(len(fields), len(given)):])...)
	if isRowCall(o.expr) {
		return to.as(record(fields).expr)
	}
	absent := &plan.IsNull{Value: o.expr}
	in.checks = append(in.checks[:earlier], logical.If(absent, logical.Null, logical.Force(slices.Clone(in.checks[earlier:])...)))
	return to.as(logical.If(absent, logical.Null, record(fields).expr))
}

// holder numbers the variable that holds what a number stands for, which may be a field.
func (in *interpreter) holder(number int) int {
	if f := in.variables[number].Field; f != nil {
		return f.Record
	}
	return number
}

// declarationOf is that of a variable, or of a field as its record now has it.
func (in *interpreter) declarationOf(number int) declaration {
	f := in.variables[number].Field
	if f == nil {
		return in.declarations[number]
	}
	return declaration{column: column{name: f.Name, operand: fieldNamed(in.assignedRow(in.routine.variables[f.Record]), f.Name)}}
}

// set assigns to a variable, or to a field of one.
func (in *interpreter) set(number int, o operand) {
	d := in.declarationOf(number)
	o = in.convert(o, d.operand)
	if d.notNull {
		in.requireValue(o, fmt.Sprintf("null value cannot be assigned to variable %q declared NOT NULL", d.name))
	}
	if holder := in.holder(number); holder != number {
		row := in.routine.variables[holder].operand
		fields := in.expand(row)
		findColumn(fields, d.name).operand = o
		number, o = holder, row.as(record(fields).expr)
	}
	in.replace(number, o)
}

func (in *interpreter) replace(number int, o operand) {
	in.put(number, &column{name: in.declarations[number].name, operand: o})
}

// put changes a variable in a copy of the routine, which leaves other branches their own.
func (in *interpreter) put(number int, c *column) {
	in.budget.Spend(len(in.routine.variables) / 16)
	r := *in.routine
	r.variables = slices.Clone(r.variables)
	r.variables[number] = c
	in.routine = &r
}

// takeParameters makes variables of the arguments and the OUT parameters, in the order in which they
// were declared.
func (in *interpreter) takeParameters() {
	r := in.routine
	byPosition := map[int]*column{}
	for i, arg := range r.Args {
		byPosition[cmp.Or(arg.Position, i+1)] = r.variables[i]
	}
	var outputs []int
	for i, c := range r.Columns {
		if r.ResultRow != "" {
			break
		}
		position := cmp.Or(c.Position, len(r.Args)+i+1)
		outputs = append(outputs, position)
		if byPosition[position] == nil {
			byPosition[position] = &column{name: c.Name, operand: r.collated(in.ofType(c.Type, c.Domain))}
		}
	}
	r.variables, r.parameters = nil, len(byPosition)
	for _, position := range slices.Sorted(maps.Keys(byPosition)) {
		c := byPosition[position]
		if slices.Contains(outputs, position) {
			in.outputs = append(in.outputs, len(r.variables))
		}
		r.variables, in.declarations = append(r.variables, c), append(in.declarations, declaration{column: *c})
	}
}
