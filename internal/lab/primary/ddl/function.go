package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (c *change) createFunction(s *pg.CreateFunctionStmt) error {
	if s.IsProcedure {
		return sqlerr.Unsupported("CREATE PROCEDURE")
	}
	object, err := c.newObject(dottedName(s.Funcname), "function")
	if err != nil {
		return err
	}
	f := &catalog.Function{Object: object, Language: "sql", Volatility: "volatile"}
	if err := cmp.Or(c.setParameters(f, s.Parameters), c.setResult(f, s.ReturnType), setFunctionOptions(f, s.Options)); err != nil {
		return err
	}
	if s.SqlBody != nil {
		f.Body, err = c.standardBody(f, s.SqlBody)
	} else if f.Language == "sql" {
		_, err = parse.Script(f.Body)
	}
	if err != nil {
		return err
	}
	switch old := find(c.cat.Functions, func(o *catalog.Function) bool { return sameFunction(o, f) }); {
	case old == nil:
		return c.addFunction(f)
	case !s.Replace:
		return sqlerr.New(duplicateFunction, "function %q already exists with same argument types", f.Name)
	case old.Unsupported == "" && (old.Result != f.Result || old.ReturnsSet != f.ReturnsSet || !slices.EqualFunc(old.Columns, f.Columns, sameColumn)):
		return sqlerr.New(invalidFunction, "cannot change return type of existing function")
	default:
		f.Object = old.Object
		*old = *f
		return c.mustOwn(&f.Object, "function")
	}
}

// addFunction fails if a stored call of another function would then choose this one, or neither.
func (c *change) addFunction(f *catalog.Function) error {
	c.cat.Functions, f.Unsupported = append(c.cat.Functions, f), sought
	caller := c.firstDependent(func(d *dependent) bool { return mentions(d.text, f.Name) })
	f.Unsupported = ""
	if caller != nil {
		return changesMeaning(caller.what)
	}
	return nil
}

func sameColumn(a, b catalog.Argument) bool { return a.Name == b.Name && a.Type == b.Type }

// sameFunction reports whether a signature names a function. One that is refused has lost its domains.
func sameFunction(f, signature *catalog.Function) bool {
	sameType := func(a, b catalog.Argument) bool {
		return a.Type == b.Type && a.Domain == b.Domain || f.Unsupported != "" && a.Type == b.Type.Unmodified()
	}
	return nameOf(&f.Object) == nameOf(&signature.Object) && slices.EqualFunc(f.Args, signature.Args, sameType)
}

// signatureType resolves the type of an argument or a result. Only a domain gives it a modifier.
func (c *change) signatureType(name *pg.TypeName) (t value.Type, domain string, err error) {
	t, err = planner.ResolveType(c.cat, c.role.Name, name)
	switch n := dottedName(name.Names); {
	case c.domain(n) == nil:
		t.Mod = 0
	case len(name.ArrayBounds) > 0:
		domain = n.String() + "[]"
	default:
		domain = n.String()
	}
	return t, domain, err
}

func (c *change) setParameters(f *catalog.Function, parameters []*pg.Node) (err error) {
	for i, node := range parameters {
		p := node.GetFunctionParameter()
		arg := catalog.Argument{Name: p.Name, Position: i + 1}
		if arg.Type, arg.Domain, err = c.signatureType(p.ArgType); err != nil {
			return err
		}
		if arg.Default, err = rowExprText(p.Defexpr); err != nil {
			return err
		}
		switch p.Mode {
		case pg.FunctionParameterMode_FUNC_PARAM_OUT, pg.FunctionParameterMode_FUNC_PARAM_TABLE:
			f.Columns = append(f.Columns, arg)
		case pg.FunctionParameterMode_FUNC_PARAM_INOUT, pg.FunctionParameterMode_FUNC_PARAM_VARIADIC:
			return sqlerr.Unsupported("an INOUT or VARIADIC argument")
		default:
			f.Args = append(f.Args, arg)
		}
	}
	return nil
}

func (c *change) setResult(f *catalog.Function, result *pg.TypeName) (err error) {
	f.ReturnsSet, f.Result = result.GetSetof(), value.Of(value.BaseRecord)
	switch {
	case len(f.Columns) == 1:
		f.Result, f.ResultDomain = f.Columns[0].Type, f.Columns[0].Domain
		return nil
	case len(f.Columns) > 1:
		return nil
	case result == nil:
		return sqlerr.New(invalidFunction, "function result type must be specified")
	}
	n := dottedName(result.Names)
	if _, _, err := c.relation(n); err == nil {
		f.ResultRow = n.String()
		f.Columns, _ = c.resultColumns(f)
		return nil
	}
	if n.name == "void" || n.name == "trigger" {
		f.Result = value.Type{Base: value.BaseOpaque, Name: "pg_catalog." + n.name}
		return nil
	}
	result.Setof = false
	f.Result, f.ResultDomain, err = c.signatureType(result)
	return err
}

// resultColumns gives the present columns of the relation whose rows a function returns, if there is one.
func (c *change) resultColumns(f *catalog.Function) (list []catalog.Argument, exists bool) {
	for i, r := range f.ResultRow {
		if r != '.' { // Either part may hold one.
			continue
		}
		if _, columns, err := c.relation(name{f.ResultRow[:i], f.ResultRow[i+1:]}); err == nil {
			for _, column := range columns {
				if !column.Dropped {
					list = append(list, catalog.Argument{Name: column.Name, Type: column.Type, Domain: column.Domain, Collation: column.Collation})
				}
			}
			return list, true
		}
	}
	return nil, false
}

// followResultRows gives the functions that return a relation's rows its present columns.
func (c *change) followResultRows() {
	for _, f := range c.cat.Functions {
		if columns, exists := c.resultColumns(f); exists {
			f.Columns = columns
		}
	}
}

// standardBody is the text of a body that was given as RETURN or BEGIN ATOMIC.
func (c *change) standardBody(f *catalog.Function, body *pg.Node) (string, error) {
	for body.GetList() != nil {
		if len(body.GetList().Items) != 1 {
			return "", sqlerr.Unsupported("BEGIN ATOMIC with other than one statement")
		}
		body = body.GetList().Items[0]
	}
	form := atomicBody
	if ret := body.GetReturnStmt(); ret != nil {
		form, body = returnBody, ret.Returnval
	} else if body.GetSelectStmt() == nil {
		return statementText(body) // No call of it can be planned.
	}
	// No later column can capture an argument that is given by its number.
	(&binder{change: c, onFree: func(ref *pg.Node) {
		i := slices.IndexFunc(f.Args, func(arg catalog.Argument) bool { return arg.Name == lastWord(ref.GetColumnRef().Fields) })
		if i >= 0 && f.Args[i].Name != "" {
			ref.Node = pg.MakeParamRefNode(int32(i+1), 0).Node
		}
	}}).bind(nil, body)
	if err := c.adopt(nil, body); err != nil {
		return "", err
	}
	return form.write(body)
}

func setFunctionOptions(f *catalog.Function, options []*pg.Node) error {
	for _, node := range options {
		switch option := node.GetDefElem(); option.Defname {
		case "as":
			f.Body = words(option.Arg.GetList().Items)[0]
		case "language":
			f.Language = strings.ToLower(OptionText(option.Arg))
		case "volatility":
			f.Volatility = OptionText(option.Arg)
		case "strict":
			f.Strict = option.Arg.GetBoolean().GetBoolval()
		case "security":
			f.SecurityDefiner = option.Arg.GetBoolean().GetBoolval()
		case "set":
			if err := setFunctionSetting(f, option.Arg.GetVariableSetStmt()); err != nil {
				return err
			}
		case "cost", "rows", "parallel", "leakproof": // Hints to PostgreSQL's optimizer.
		default:
			return sqlerr.Unsupported("the function option %s", strings.ToUpper(option.Defname))
		}
	}
	return nil
}

func setFunctionSetting(f *catalog.Function, set *pg.VariableSetStmt) error {
	switch set.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		f.Settings = nil
	case pg.VariableSetKind_VAR_SET_VALUE:
		if f.Settings == nil {
			f.Settings = map[string]string{}
		}
		f.Settings[set.Name] = SettingText(set)
	case pg.VariableSetKind_VAR_RESET, pg.VariableSetKind_VAR_SET_DEFAULT:
		delete(f.Settings, set.Name)
	default:
		return sqlerr.Unsupported("SET FROM CURRENT")
	}
	return nil
}

func (c *change) alterFunction(s *pg.AlterFunctionStmt) error {
	f, err := c.findFunction(s.Func)
	if err != nil {
		return err
	}
	return cmp.Or(c.mustOwn(&f.Object, "function"), setFunctionOptions(f, s.Actions))
}

func (c *change) findFunction(spec *pg.ObjectWithArgs) (*catalog.Function, error) {
	n := dottedName(spec.Objname)
	wanted := &catalog.Function{Object: catalog.Object{Schema: n.schema, Name: n.name}}
	if err := c.setParameters(wanted, spec.Objfuncargs); err != nil {
		return nil, err
	}
	var found *catalog.Function
	for _, f := range c.cat.Functions {
		if sameFunction(f, wanted) || spec.ArgsUnspecified && nameOf(&f.Object) == n {
			if found != nil {
				return nil, sqlerr.New(ambiguousFunction, "function name %q is not unique", n.name)
			}
			found = f
		}
	}
	if found == nil {
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "function %s does not exist", n.name)
	}
	return found, nil
}
