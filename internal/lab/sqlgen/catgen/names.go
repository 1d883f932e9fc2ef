package catgen

import (
	"fmt"
	"strings"
)

// function is what a call needs to know.
type function struct {
	schema, name string
	args         []sqlType
	result       sqlType
	// optional is set if the last argument has a default.
	optional bool
}

func (f function) signature() string {
	return f.schema + "." + f.name + "(" + list(f.args, func(_ int, t sqlType) string { return t.qualified() }) + ")"
}

var resultTypes = map[kind]sqlType{number: {name: "int", kind: number}, str: {name: "text", kind: str}, truth: {name: "boolean", kind: truth}, doc: {name: "json", kind: doc}}

// addNames makes the objects among which PostgreSQL has to choose.
func (g *Generator) addNames() {
	for _, part := range []struct {
		feature
		count int
		make  func() string
	}{
		{paths, 5, g.place}, {overloads, 12, g.overload}, {shadows, 8, g.shadow}, {operators, 6, g.operator},
		{casts, 4, g.cast}, {aggregates, 4, g.aggregate}, {oddities, 4, g.oddity},
	} {
		for i := 0; i < part.count && g.has(part.feature); i++ {
			g.add(part.make())
		}
	}
}

// marker makes a function whose result shows that it was the one called, and with what. It names
// only built-in functions, so that no choice of overloads can make it call itself.
func (g *Generator) marker(f function) string {
	mark := g.next()
	body := fmt.Sprintf("pg_catalog.concat_ws(':', 'f%d'%s)", mark, g.maybe(100*len(f.args), ", ")+list(f.args, func(i int, _ sqlType) string { return fmt.Sprint("$", i+1) }))
	switch f.result.kind {
	case number:
		body = fmt.Sprintf("pg_catalog.length(%s) OPERATOR(pg_catalog.+) %d", body, mark)
	case truth:
		body = fmt.Sprintf("pg_catalog.md5(%s) OPERATOR(pg_catalog.<) '8'", body)
	case doc:
		body = "pg_catalog.to_json(" + body + ")"
	}
	return fmt.Sprintf("CREATE FUNCTION %s.%s(%s) RETURNS %s LANGUAGE sql STABLE%s %s", f.schema, f.name, g.parameters(f), f.result.qualified(),
		g.maybe(20, " STRICT"), pick(g, "AS $$ SELECT "+body+" $$", "RETURN "+body))
}

func (g *Generator) parameters(f function) string {
	return list(f.args, func(i int, t sqlType) string {
		if f.optional && i == len(f.args)-1 {
			return fmt.Sprintf("a%d %s DEFAULT %s", i+1, t.qualified(), quote(literals[t.kind][1]))
		}
		return fmt.Sprintf("a%d %s", i+1, t.qualified())
	})
}

func (g *Generator) addNamed(name string, result kind, args ...kind) string {
	f := function{schema: g.anySchema(), name: name, result: resultTypes[result], optional: len(args) > 1 && g.chance(25)}
	for _, k := range args {
		f.args = append(f.args, g.typeOf(k))
	}
	if twins := filter(g.named, func(other function) bool { return other.name == name && other.schema != f.schema }); len(twins) > 0 && g.chance(30) {
		f.args, f.optional = pick(g, twins...).args, false
	}
	g.named = append(g.named, f)
	return g.marker(f)
}

func (g *Generator) overload() string {
	if g.chance(50) {
		return g.addNamed("tag", str, pick(g, kinds...))
	}
	return g.addNamed("pair", str, []kind{pick(g, number, number, str, moment), pick(g, number, str)}[:pick(g, 1, 2, 2, 2)]...)
}

// shadow gives a built-in function's name to another.
func (g *Generator) shadow() string {
	s := pick(g, []struct {
		name   string
		result kind
		args   []kind
	}{
		{"lower", str, []kind{str}}, {"upper", str, []kind{pick(g, str, number)}}, {"length", number, []kind{pick(g, str, array)}},
		{"abs", number, []kind{number}}, {"round", number, []kind{number, number}}, {"concat", str, []kind{str, number}},
		{"left", str, []kind{str, number}}, {"to_char", str, []kind{moment, str}}, {"cardinality", number, []kind{array}},
		{"btrim", str, []kind{str}}, {"date_part", number, []kind{str, moment}}, {"text", str, []kind{pick(g, kinds...)}},
	}...)
	return g.addNamed(s.name, s.result, s.args...)
}

func (g *Generator) dropNamed() string {
	f := pick(g, g.named...).signature()
	return pick(g, "DROP FUNCTION "+f, "DROP FUNCTION "+f, "ALTER FUNCTION "+f+" SET SCHEMA "+g.anySchema())
}

func (g *Generator) support(result sqlType, args ...sqlType) (name, create string) {
	f := function{schema: "public", name: fmt.Sprint("support", g.next()), args: args, result: result}
	return "public." + f.name, g.marker(f) + "; "
}

func (g *Generator) operator() string {
	left := g.anyType()
	right, symbol, result := pick(g, left, g.typeOf(left.kind), g.anyType()), pick(g, "=", "=", "<", ">=", "<>", "~~", "==="), truth
	if g.chance(40) {
		symbol, result = pick(g, "+", "||", "-"), pick(g, number, str)
	}
	name, create := g.support(resultTypes[result], left, right)
	return fmt.Sprintf("%sCREATE OPERATOR %s.%s (FUNCTION = %s, LEFTARG = %s, RIGHTARG = %s)", create, g.anySchema(), symbol, name, left.qualified(), right.qualified())
}

// cast makes one of the casts that PostgreSQL does not have.
func (g *Generator) cast() string {
	from, to := pick(g, g.anyType(), sqlType{name: "public.mood"}), resultTypes[pick(g, str, str, number, truth, doc)]
	name, create := g.support(to, from)
	how := "WITH FUNCTION " + name
	if g.chance(25) {
		create, how = "", "WITH INOUT"
	}
	return fmt.Sprintf("%sCREATE CAST (%s AS %s) %s%s", create, from.qualified(), to.name, how, pick(g, "", " AS ASSIGNMENT", " AS IMPLICIT"))
}

func (g *Generator) aggregate() string {
	t := g.typeOf(pick(g, number, str))
	name := fmt.Sprint("public.support", g.next())
	return fmt.Sprintf("CREATE FUNCTION %s(int, %s) RETURNS int LANGUAGE sql RETURN $1 + 100; CREATE AGGREGATE %s.%s(%[2]s) (SFUNC = %[1]s, STYPE = int, INITCOND = '0')",
		name, t.qualified(), g.anySchema(), pick(g, "sum", "max", "min", "count", "tag", "lower"))
}

// oddity is a rare way to compete for a name.
func (g *Generator) oddity() string {
	head := "CREATE FUNCTION " + g.anySchema() + "." + pick(g, "tag", "pair", "lower", "abs")
	tail := fmt.Sprintf(" RETURNS text LANGUAGE sql STABLE AS $$ SELECT pg_catalog.concat('f%d', $1) $$", g.next())
	// Functions behind a call, an operator, a cast and a type modifier, which the node's own login can do without.
	builtin := pick(g, "abs(int)", "round(numeric, int)", "numeric_mul(numeric, numeric)", "date(timestamptz)", "numeric(numeric, int)", "initcap(text)")
	return pick(g, head+"(anyelement)"+tail, head+"(anycompatible, anycompatible)"+tail, head+"(VARIADIC "+pick(g, "int", "text", "numeric")+"[])"+tail,
		strings.Replace(head, "FUNCTION", "PROCEDURE", 1)+"("+g.anyType().qualified()+") LANGUAGE sql AS 'SELECT 1'",
		"CREATE DOMAIN "+g.anySchema()+"."+pick(g, "text AS varchar(2)", "date AS timestamp", "tag AS varchar(2)", "jsonb AS json"),
		"REVOKE EXECUTE ON FUNCTION pg_catalog."+builtin+" FROM PUBLIC")
}
