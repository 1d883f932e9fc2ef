package catgen

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var branching = regexp.MustCompile(`CASE|coalesce|BETWEEN| IN |\) < \(`)

// addHelpers makes functions with bodies of some substance.
func (g *Generator) addHelpers() {
	for range 10 {
		f := function{schema: g.anySchema(), name: fmt.Sprint("helper", g.next()), result: pick(g, g.anyType(), g.anyType(), resultTypes[truth])}
		f.args = []sqlType{g.typeOf(f.result.kind), g.anyType()}[:pick(g, 1, 1, 2)]
		if g.chance(30) {
			f.args[0] = g.anyType()
		}
		f.optional = g.chance(15)
		g.helpers = append(g.helpers, f)
		// The simplest body comes first, so that the function exists even if the next is rejected.
		g.add(fmt.Sprintf("CREATE FUNCTION %s.%s(%s) RETURNS %s LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN %s; END $$",
			f.schema, f.name, g.parameters(f), f.result.qualified(), quote(literals[f.result.kind][0])), g.helper(len(g.helpers)-1))
	}
	for range 3 {
		g.add(g.setFunction())
	}
	g.add(g.rowFunction())
}

func (g *Generator) replaceHelper() string { return g.helper(g.rand.IntN(len(g.helpers))) }

func (g *Generator) helper(index int) string {
	f := g.helpers[index]
	w := &writer{Generator: g, callable: g.helpers[:index], inBody: true}
	for i, t := range f.args {
		w.scope = append(w.scope, column{fmt.Sprint("a", i+1), t})
	}
	head := fmt.Sprintf("%sCREATE OR REPLACE FUNCTION %s.%s(%s) RETURNS %s%s", g.somePath(), f.schema, f.name, g.parameters(f), f.result.qualified(), g.attributes())
	if g.sometimes(guards, 70) {
		return head + " LANGUAGE plpgsql AS $$ " + w.procedure(f.result, strings.Contains(head, "SET search_path")) + " $$"
	}
	// If PostgreSQL inlines a function, it skips the arguments that the body does not reach, and their
	// errors, and it checks a strict one's NULL against the result's domain. A setting prevents inlining.
	result := w.expr(f.result.kind, pick(g, 0, 1, 1, 2))
	unread := slices.ContainsFunc(w.scope, func(c column) bool { return !strings.Contains(result, c.name) })
	strict := strings.Contains(head, "STRICT")
	if !strict && (unread || branching.MatchString(result)) || strict && f.result.schema != "" {
		head += " SET work_mem = '8MB'"
	}
	switch kind := g.rand.IntN(10); {
	case kind < 2:
		return head + " LANGUAGE sql RETURN " + result
	case kind < 3:
		return head + " LANGUAGE sql BEGIN ATOMIC SELECT " + result + "; END"
	case kind < 5 && f.result.kind == str && g.has(paths):
		return head + " LANGUAGE sql AS $$ SELECT v FROM place $$"
	case kind < 5:
		return fmt.Sprintf("%s LANGUAGE sql AS $$ SELECT %s FROM %s WHERE id = %s $$", head, g.over(g.columns).leaf(f.result.kind), things, w.leaf(number))
	default:
		return head + " LANGUAGE sql AS $$ SELECT " + result + " $$"
	}
}

func (g *Generator) attributes() string {
	attributes := g.maybe(85, " STABLE") + g.maybe(20, " STRICT") + g.maybe(25, " SECURITY DEFINER")
	if name, value := g.anySetting(); g.chance(40) {
		attributes += set(name, value)
	}
	return attributes
}

// lookup is a condition on things that finds no row, one or several.
func (w *writer) lookup() string {
	return pick(w.Generator, "id", "id", "owner") + " = " + w.leaf(number)
}

// procedure is a body in PL/pgSQL. A session looks up the types of variables only once, so they
// name their schemas unless the function has a path of its own.
func (w *writer) procedure(result sqlType, ownPath bool) string {
	var declarations, statements string
	for i := range w.rand.IntN(3) {
		v := column{fmt.Sprint("v", i+1), pick(w.Generator, w.anyType(), w.typeOf(result.kind))}
		declared := v.typ.qualified()
		if ownPath {
			declared = w.spell(v.typ.schema, v.typ.name)
		}
		if w.chance(20) {
			like := pick(w.Generator, w.columns...)
			v.typ, declared = like.typ, things+"."+like.name+"%TYPE"
		} else if v.typ.kind == str && w.sometimes(collations, 20) {
			declared += " COLLATE " + w.collation()
		}
		if w.chance(70) {
			declared += w.maybe(25, " NOT NULL") + " := " + w.expr(v.typ.kind, pick(w.Generator, 0, 0, 1))
		}
		declarations += v.name + " " + declared + "; "
		w.scope = append(w.scope, v)
	}
	for range w.rand.IntN(4) {
		statements += w.statement(result, 1)
	}
	if strings.Contains(statements, " INTO r ") {
		declarations += "r " + pick(w.Generator, "record", things+"%ROWTYPE", things) + "; "
	}
	return "DECLARE " + declarations + "BEGIN " + statements + w.maybe(95, w.exit(result)) + "END"
}

func (w *writer) exit(result sqlType) string {
	return "RETURN " + w.expr(result.kind, pick(w.Generator, 0, 0, 1, 2)) + "; "
}

func (w *writer) raise() string {
	return pick(w.Generator, "RAISE EXCEPTION 'no'; ", "RAISE 'no %', a1 USING ERRCODE = '28000'; ", "RAISE insufficient_privilege; ",
		"RAISE SQLSTATE 'PT403' USING MESSAGE = 'no'; ", "RAISE EXCEPTION USING ERRCODE = 'check_violation', HINT = 'no'; ")
}

func (w *writer) statement(result sqlType, depth int) string {
	target := pick(w.Generator, w.scope...)
	branch := func() string {
		if depth > 0 && w.chance(40) {
			return w.statement(result, depth-1)
		}
		return pick(w.Generator, w.raise(), w.exit(result), w.exit(result))
	}
	if depth > 0 && w.chance(35) {
		return w.control(result, func() string { return w.statement(result, pick(w.Generator, 0, 0, 0, depth)) })
	}
	switch kind := w.rand.IntN(20); {
	case kind < 4:
		return target.name + " := " + w.expr(target.typ.kind, pick(w.Generator, 0, 1, 2)) + "; "
	case kind < 5: // An assignment may convert through text.
		return target.name + " := " + w.leaf(pick(w.Generator, number, str)) + "; "
	case kind < 10:
		return "IF " + w.condition() + " THEN " + branch() + w.maybe(20, "ELSIF "+w.condition()+" THEN "+branch()) + w.maybe(20, "ELSE "+branch()) + "END IF; "
	case kind < 11:
		return "CASE " + w.leaf(number) + " WHEN 1, 2 THEN NULL; WHEN 0 THEN " + branch() + w.maybe(70, "ELSE NULL; ") + "END CASE; "
	case kind < 15:
		return fmt.Sprintf("SELECT %s INTO %s%s FROM %s WHERE %s ORDER BY id; ", w.over(w.columns).leaf(target.typ.kind), w.maybe(25, "STRICT "), target.name, things, w.lookup()) +
			w.maybe(40, "IF NOT FOUND THEN "+branch()+"END IF; ")
	case kind < 17:
		performed := pick(w.Generator, w.any(), w.overRows().any()+" FROM "+things+" WHERE id = "+w.leaf(number))
		return "PERFORM " + performed + "; " + w.maybe(30, "IF NOT FOUND THEN "+branch()+"END IF; ")
	case kind < 18 && depth > 0:
		field := "r." + w.over(w.columns).column(target.typ.kind).name
		return fmt.Sprintf("SELECT * INTO r FROM %s WHERE %s ORDER BY id; ", things, w.lookup()) +
			pick(w.Generator, target.name+" := "+field+"; ", "IF "+field+" IS NULL THEN "+branch()+"END IF; ", "IF r IS NULL THEN "+branch()+"END IF; ")
	case kind < 19:
		return "RAISE DEBUG 'at %', " + w.any() + "; "
	default:
		return fmt.Sprintf("IF %sEXISTS (SELECT FROM %s WHERE %s) THEN %sEND IF; ", w.maybe(70, "NOT "), things, w.lookup(), branch())
	}
}

// setFunction makes a function of an owner that gives rows.
func (g *Generator) setFunction() string {
	name, c := fmt.Sprint(g.anySchema(), ".rows", g.next()), pick(g, g.columns...)
	g.sets = append(g.sets, name)
	declared, query := pick(g, c.typ, c.typ, g.typeOf(c.typ.kind)).qualified(), "SELECT t.id, t."+c.name
	var result string
	switch g.rand.IntN(5) {
	case 0:
		result, query = "SETOF "+declared, "SELECT t."+c.name
	case 1:
		result = fmt.Sprint("SETOF public.shape", g.next())
		shape := "CREATE TYPE " + strings.TrimPrefix(result, "SETOF ") + " AS (id int, v " + declared + ")"
		if !g.has(oddities) {
			shape = "CREATE TABLE " + strings.TrimPrefix(result, "SETOF ") + " (id int PRIMARY KEY, v " + declared + ")"
		}
		g.add(shape)
	case 2:
		result, query = "TABLE (v "+declared+")", "SELECT t."+c.name
	default:
		result, query = "TABLE (id int, v "+declared+")", pick(g, query, query, query, "SELECT id, "+c.name)
	}
	// Only one row may have to be converted, since each might fail in its own way.
	query += " FROM " + things + " t WHERE " + map[bool]string{true: "t.owner = who", false: "t.id = who"}[declared == c.typ.qualified()]
	body := "sql AS $$ " + query + " $$"
	if g.sometimes(guards, 60) {
		body = "plpgsql AS $$ BEGIN " + g.maybe(50, "IF who IS NULL OR who = 2 THEN "+pick(g, "RETURN; ", "RAISE 'no'; ")+"END IF; ") + "RETURN QUERY " + query + "; END $$"
	}
	return "CREATE FUNCTION " + name + "(who int) RETURNS " + result + g.attributes() + " LANGUAGE " + body
}

// rowFunction makes or replaces a function that takes a row, and can be called as its field.
func (g *Generator) rowFunction() string {
	var fields scope
	for _, c := range g.columns {
		fields = append(fields, column{"(a1)." + c.name, c.typ})
	}
	w := g.over(fields)
	w.inBody = true
	return "CREATE OR REPLACE FUNCTION public.caption(a1 " + things + ") RETURNS text" + g.attributes() + " LANGUAGE sql AS $$ SELECT " + w.of(str) + " $$"
}

// privilege changes who may call a helper, or whom it runs as.
func (g *Generator) privilege() string {
	f := pick(g, g.helpers...).signature()
	return pick(g, "REVOKE EXECUTE ON FUNCTION "+f+" FROM PUBLIC; GRANT EXECUTE ON FUNCTION "+f+" TO authenticated", "ALTER FUNCTION "+f+" OWNER TO anon",
		"ALTER FUNCTION "+f+" SECURITY DEFINER", "ALTER FUNCTION "+f+set(g.anySetting()))
}
