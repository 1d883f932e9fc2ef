package bind

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// invocation is a call with its arguments bound.
type invocation struct {
	schema, name string
	args         []operand
	// labels has the name of each argument, or "" if it is given by position.
	labels []string
	// packed is set if VARIADIC precedes the last argument.
	packed bool
	// definitions is the column definition list that follows it in FROM.
	definitions []*pg.Node
}

func (s *scope) invocation(c *pg.FuncCall) invocation {
	in := invocation{packed: c.GetFuncVariadic()}
	in.schema, in.name = qualified(names(c.GetFuncname()))
	for i, arg := range c.GetArgs() {
		named := arg.GetNamedArgExpr()
		switch {
		case named == nil && i > 0 && in.labels[i-1] != "":
			fail(sqlerr.SyntaxError, "positional argument cannot follow named argument")
		case named != nil && slices.Contains(in.labels, named.GetName()):
			fail(sqlerr.SyntaxError, "argument name %q used more than once", named.GetName())
		case named != nil:
			arg = named.GetArg()
		}
		in.args, in.labels = append(in.args, s.expr(arg)), append(in.labels, named.GetName())
	}
	return in
}

func (s *scope) funcCall(c *pg.FuncCall) operand {
	switch {
	case c.GetAggWithinGroup():
		defer s.noteAggregate(len(c.GetArgs()))
		return s.orderedSetCall(c)
	case c.GetOver() != nil:
		return s.windowCall(c)
	case s.callsAggregate(c):
		defer s.noteAggregate(0)
		return s.aggregateCall(c)
	}
	in := s.invocation(c)
	q, o := s.invoke(in)
	if q == nil {
		return o
	}
	return s.joinSet(in, q)
}

// callsAggregate tells whether a call is that of an aggregate, whose arguments are bound in a way of their own.
func (s *scope) callsAggregate(c *pg.FuncCall) bool {
	if c.GetAggStar() || c.GetAggDistinct() || c.GetAggFilter() != nil || len(c.GetAggOrder()) > 0 {
		return true
	}
	aggregates, others := false, false
	schema, name := qualified(names(c.GetFuncname()))
	for _, in := range s.schemas("") {
		for _, f := range s.functionsIn(resolve.Name{Schema: cmp.Or(schema, in), Name: name}) {
			aggregates, others = aggregates || f.kind == resolve.Aggregate, others || f.kind != resolve.Aggregate
		}
	}
	if aggregates && (others || s.findType(schema, name) != "") {
		in := s.invocation(c)
		s.forgetParts() // They are bound again.
		return !s.callsCast(in) && s.chooseFunction(in).Of.kind == resolve.Aggregate
	}
	return aggregates
}

func (s *scope) sameCall(a, b invocation) bool {
	same := func(a, b operand) bool {
		return a.typ == b.typ && (!a.collatable() || s.collationOf(a) == s.collationOf(b)) && s.budget.Equal(a.expr, b.expr)
	}
	return a.schema == b.schema && a.name == b.name && slices.Equal(a.labels, b.labels) && slices.EqualFunc(a.args, b.args, same)
}

// invoke calls a function. It gives a query if that returns rows, and otherwise its value.
func (s *scope) invoke(in invocation) (*query, operand) {
	refuseIf(in.definitions != nil && !makesRecords(in.name), "a column definition list, other than for json_to_record and its kin,")
	if in.schema == "" && in.name == "unnest" && len(in.args) > 1 && s.clause == "functions in FROM" {
		return s.asList(s.setFunction(in.name, in.args)), operand{} // This is syntax, and no name.
	}
	if s.callsCast(in) {
		name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(in.schema), pg.MakeStrNode(in.name)}}
		return nil, s.castTo(name, func(value.Type) operand { return in.args[0] })
	}
	found := s.candidatesFor(in)
	chosen, err := found.Function(s.rules)
	if s.options.Function != nil && (err != nil || chosen.Of.own == nil) {
		if f := s.options.Function(in.name, typesOf(in.args)); f != nil {
			s.late++
			s.mutable = true
			s.own.configures = s.own.configures || in.name == "set_config"
			return nil, s.apply(f, logical.Each(in.args, asWritten)...)
		}
	}
	if err != nil {
		// f(row) is also row.f.
		if len(in.args) == 1 && in.schema == "" && in.labels[0] == "" && findColumn(s.opened(in.args[0]).shape, in.name) != nil {
			s.missingAccessor(in.args[0], in.name)
			return nil, s.fieldOf(s.opened(in.args[0]), in.name)
		}
		s.missingRoutine(in.schema, in.name, s.rules.Functions)
		s.failChoice(err, "function "+dotted(in.schema, in.name)+s.spellAll(found.Args))
	}
	s.refuseOffPathFunction(in)
	s.requireKind(chosen, resolve.Function)
	if chosen.Of.own != nil {
		refuseIf(in.definitions != nil, "a column definition list for one of your functions")
		s.noteFunction(chosen.Of.own)
		if o, ok := s.newOwnRange(chosen.Of.own, in.args); ok {
			return nil, o
		}
		return s.inline(s.ownCall(chosen, in.args))
	}
	if makesRecords(in.name) {
		s.systemTypes(chosen, in.args)
		return s.jsonRecords(in)
	}
	var returns resolve.Type
	in.args, returns = s.systemArgs(chosen, in.args)
	if chosen.Of.extension != nil {
		return s.callExtension(chosen, in.args, returns)
	}
	if o, ok := s.onOwnRange(chosen, in.args, returns); ok {
		return nil, o
	}
	if in.packed {
		in.name, in.args = withoutVariadic(chosen, in.name, in.args)
	}
	if chosen.Places != nil {
		in.args = withDefaults(in.name, inPlaces(chosen, in.args, slices.Max(chosen.Places)+1))
	}
	q, o := s.systemFunction(in, returns)
	if q == nil {
		return nil, s.unlessNull(s.returning(o, returns, in.args), in.args)
	} else if len(q.columns) == 1 {
		q.columns[0].operand = s.returning(q.columns[0].operand, returns, in.args)
	}
	return q, o
}

// requireKind fails if a call has the form of another kind of routine than the one that it names.
func (s *scope) requireKind(c *choice, kinds ...string) {
	switch name, kind := c.Of.Name.Name, c.Of.kind; {
	case slices.Contains(kinds, kind):
	case kind == resolve.Aggregate && kinds[0] == resolve.Function:
		fail(groupingError, "the aggregate function %s is not allowed in %s", name, cmp.Or(s.clause, "this place"))
	case kind == resolve.Window:
		fail(wrongObjectType, "window function %s requires an OVER clause, and nothing else", name)
	case kind == resolve.OrderedSet:
		fail(wrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", name)
	case kind == resolve.Procedure:
		fail(wrongObjectType, "%s is a procedure", name)
	default:
		fail(wrongObjectType, "%s is no %s function", name, strings.Join(kinds, " or "))
	}
}

// callsCast reports whether PostgreSQL reads a call such as date(x) as a cast.
func (s *scope) callsCast(in invocation) bool {
	if len(in.args) != 1 || in.labels[0] != "" {
		return false
	}
	if found := s.candidatesFor(in); found.Exact(found.Args...) != nil {
		return false
	}
	arg, to := in.args[0], s.findType(in.schema, in.name)
	_, isParam := arg.expr.(*plan.Param)
	return to != "" && s.rules.Info(to).Kind != resolve.Composite && (arg.typ == unknownType && !isParam || s.rules.CallsCast(s.typeOf(arg), to))
}

// computedField reads row.f as f(row), which is how PostgREST calls a computed field. The row is
// computed only if there is such a function.
func (s *scope) computedField(name string, like operand, row func() operand, written string) operand {
	in := invocation{name: name, args: []operand{like}, labels: []string{""}}
	chosen, err := s.candidatesFor(in).Function(s.rules)
	if err != nil {
		s.missing("", name)
		fail(sqlerr.UndefinedColumn, "column %s does not exist", written)
	}
	refuseIf(chosen.Of.kind != resolve.Function, "the "+chosen.Of.kind+" "+name+" as a column")
	in.args[0] = row()
	q, o := s.invoke(in)
	refuseIf(q != nil, "the set-returning function "+name+" as a column")
	return o
}

// withoutVariadic restates the call of a built-in function that has VARIADIC before its last argument.
func withoutVariadic(chosen *choice, name string, args []operand) (string, []operand) {
	switch last := len(args) - 1; {
	case (name == "concat" || name == "concat_ws") && args[last].typ.Array && len(args) == len(chosen.Of.Args):
		separator := append(args[:last:last], operand{expr: textConstant(""), typ: textType})[0]
		return "array_to_string", []operand{args[last], separator}
	case strings.HasSuffix(name, "_extract_path"):
		return "#>", args
	case strings.HasSuffix(name, "_extract_path_text"):
		return "#>>", args
	case chosen.Of.Variadic:
		return name, unpacked(args)
	}
	return name, args
}

// unpacked puts the elements of ARRAY[...] in place of the last argument.
func unpacked(args []operand) []operand {
	last := args[len(args)-1]
	array, ok := last.expr.(*plan.Call)
	refuseIf(!ok || array.Func.Name != "array" || array.Func.Args[0].Array, "VARIADIC with a built-in function, other than before ARRAY[...],")
	last.typ, last.domain = last.typ.Element(), ""
	return append(args[:len(args)-1], logical.Each(array.Args, last.as)...)
}

// withDefaults fills the gaps between named arguments. Of the built-in functions that Fanlight has, only
// three kinds can be left with any: make_interval with zeros, those of jsonpath without variables, and jsonb_set_lax.
func withDefaults(name string, args []operand) []operand {
	missing := operand{expr: &plan.Const{Value: value.Int(0)}, typ: int4Type}
	if strings.HasPrefix(name, "jsonb_path_") {
		missing = operand{expr: &plan.Const{Value: value.JSONB("{}")}, typ: value.Of(value.BaseJSONB)}
	} else if name == "jsonb_set_lax" {
		missing = boolean(logical.True)
	}
	for i, arg := range args {
		if arg.expr == nil {
			args[i] = missing
		}
	}
	return args
}

// systemFunction calls a built-in function, whose arguments have the types that it is declared with.
func (s *scope) systemFunction(in invocation, returns resolve.Type) (*query, operand) {
	switch name := in.name; {
	case builtin.IsSetFunc(name):
		return s.asList(s.setFunction(name, in.args)), operand{}
	case len(in.args) == 0 && name == "statement_timestamp" && s.mode == Writing:
		now := s.now()
		began := operand{expr: &plan.Setting{Name: textConstant(plan.StatementTimeSetting), Optional: logical.True}, typ: textType}
		now.expr = &plan.Coalesce{Terms: []expr{s.coerce(began, now.typ, builtin.Explicit).expr, now.expr}}
		return nil, now
	case len(in.args) == 0 && slices.Contains([]string{"now", "transaction_timestamp", "statement_timestamp"}, name):
		return nil, s.now()
	case len(in.args) == 1 && name == "age":
		today := s.coerce(s.coerce(s.now(), value.Of(value.BaseDate), builtin.Explicit), in.args[0].typ, builtin.Explicit)
		return nil, s.builtin(name, today, in.args[0])
	case len(in.args) == 1 && name == "enum_range" && !in.args[0].typ.Array && in.args[0].typ.Base == value.BaseEnum:
		labels := logical.Each(s.labels(in.args[0].typ), value.Text)
		return nil, operand{expr: &plan.Const{Value: value.Array(labels)}, typ: in.args[0].typ.ArrayOf()}
	case name == "ts_headline" && in.args[0].typ == builtin.RegConfig: // The result holds no text of that.
		f := logical.Must(builtin.Function(name, typesOf(in.args)))
		s.routine.noteStrict(f.Strict)
		return nil, result(call(s.styled(f), s.coerceAll(in.args, f.Args)...), f.Result, in.args[1:]...)
	case name == "quote_ident" || name == "format" && mayQuoteNames(in.args[0]):
		refuseIf(s.settingIsOn("quote_all_identifiers"), name+", with quote_all_identifiers on,")
	case slices.Contains([]string{"strpos", "replace", "split_part"}, name) && in.args[0].typ.Base == value.BaseCIText:
		return nil, s.citextSearch(name, in.args)
	case name == "pg_input_is_valid":
		return nil, s.inputIsValid(in.args[0], in.args[1])
	case name == "pg_has_role":
		return nil, s.hasRole(in.args)
	case name == "version" || name == "current_database":
		if text, known := s.catalog.Fact(name); known {
			return nil, s.ofType(s.held(returns), "").as(textConstant(text))
		}
	case name == "clock_timestamp" && s.settings.inert:
		return nil, s.ofType(s.held(returns), "")
	case name == "unaccent":
		in.args = s.withoutDictionary(in.args)
	case name == "current_setting" && (len(in.args) == 1 || len(in.args) == 2):
		return nil, s.setting(in.args)
	case slices.Contains([]string{"set_config", "nextval", "setval", "currval", "pg_sleep", "clock_timestamp"}, name):
		refuse("the volatile function %s", name)
	case len(in.args) == 1 && resolve.Type(name) == returns: // The function behind a cast.
		if cast, _ := s.rules.Path(s.typeOf(in.args[0]), returns, resolve.Explicit); !cast.Own && cast.Function == name {
			return nil, s.coerce(in.args[0], s.held(returns), builtin.Explicit)
		}
	}
	return nil, s.builtin(in.name, in.args...)
}

func mayQuoteNames(template operand) bool {
	text, isConstant := logical.Constant(template.expr)
	return !isConstant || strings.Contains(text.Str(), "I")
}

func (s *scope) builtin(name string, args ...operand) operand {
	return s.apply(logical.Must(builtin.Function(name, typesOf(args))), args...)
}

func (s *scope) apply(f *builtin.Func, args ...operand) operand {
	if f.Volatile && s.mode == Live {
		refuse("the volatile function %s in a live query", f.Name)
	}
	s.routine.noteStrict(f.Strict)
	return result(&plan.Call{Func: s.collated(f, args...), Args: s.coerceAll(args, f.Args)}, f.Result, args...)
}

func (b *Binder) collated(f *builtin.Func, args ...operand) *builtin.Func {
	return b.styled(b.underCollation(logical.Must(f.AsBuilt(b.catalog)), args), args...)
}

func (s *scope) setFunction(name string, args []operand) *query {
	f := logical.Must(logical.Must(builtin.LookupSetFunc(name, typesOf(args))).In(s.style))
	return s.expansionOf(builtin.CollateRows(f, collation.Versioned(s.collationOf(inputCollation(args...)), s.catalog)), args)
}

func (s *scope) expansionOf(f *builtin.SetFunc, args []operand) *query {
	rows := &logical.Expand{Func: f, Args: s.coerceAll(args, f.Args), Vars: logical.NewVars(len(f.Results) + 1)}
	q := &query{ordinality: rows.Vars[len(f.Results)]}
	q.Rel, rows.Vars[len(f.Results)].Ordinal = rows, true
	for i, t := range f.Results {
		q.columns = append(q.columns, &column{name: f.Columns[i], operand: result(rows.Vars[i], t, args...)})
	}
	return q
}

func (s *scope) now() operand {
	s.readsNow = true
	o := operand{expr: &plan.Now{}, typ: value.Of(value.BaseTimestampTZ)}
	if s.mode == Live {
		o.expr = &logical.Time{}
	}
	return o
}

func valueFunctionName(f *pg.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(f.GetOp().String(), "SVFOP_"), "_N"))
}

func (s *scope) valueFunction(f *pg.SQLValueFunction) operand {
	s.mutable = true
	name := valueFunctionName(f)
	if slices.Contains([]string{"current_user", "current_role", "user"}, name) {
		return roleName(s.user.Name)
	} else if name == "session_user" && s.mode == Live {
		return s.sessionUser()
	}
	typeName, ok := map[string]string{
		"current_date": "date", "current_timestamp": "timestamptz", "localtime": "time", "localtimestamp": "timestamp",
	}[name]
	if !ok {
		if s.options.Function == nil || s.options.Function(name, nil) == nil {
			refuse("%s", strings.ToUpper(name))
		}
		return s.apply(s.options.Function(name, nil))
	}
	var mods []int32
	if f.GetTypmod() >= 0 {
		mods = []int32{f.GetTypmod()}
	}
	return s.coerce(s.now(), logical.Must(value.LookupType(typeName, mods)), builtin.Explicit)
}
