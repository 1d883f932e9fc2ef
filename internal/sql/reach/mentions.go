package reach

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// mentions is what one stored text may read, as far as its tokens tell.
type mentions struct {
	names set
	// wholeRows is set if it may read every column of each table that it names.
	wholeRows bool
	// aliases has those of the items of FROM, by the items' names.
	aliases map[string][]string
	// alone has the names that may stand for a whole row, and fields what follows each name and a dot.
	alone  set
	fields map[string][]string
}

type set = map[string]bool

func setOf(words string) set {
	s := set{}
	for word := range strings.FieldsSeq(words) {
		s[word] = true
	}
	return s
}

var (
	// endsFrom has what may follow a FROM clause, and joins what else may follow one of its items.
	endsFrom = setOf("; select where group having window order limit offset fetch for union intersect except into loop returning")
	joins    = setOf("join inner left right full cross natural on using tablesample")
	// beforeStar has what precedes a * that stands for columns, and beforeStatement what precedes a statement.
	beforeStar      = setOf(". , select distinct all perform returning")
	beforeStatement = setOf("; begin atomic then else loop")
)

func mentionsInBody(f *catalog.Function) *mentions {
	m := mentionsIn(f.Body)
	if f.BuildsNames() {
		m.wholeRows = true
		for word := range f.Words() {
			m.names[word] = true
		}
	}
	return m
}

// nesting is the state inside one pair of parentheses.
type nesting struct {
	inFrom bool
	// isJoin is set if they hold an item of FROM that is no subquery.
	isJoin bool
}

func mentionsIn(text string) *mentions {
	m := &mentions{names: set{}, aliases: map[string][]string{}, alone: set{}, fields: map[string][]string{}}
	ts, nested := withoutWrites(scan(text)), []nesting{{}}
	// itemAt is where an item of FROM may begin, and aliasAt is the last alias of one.
	itemAt, aliasAt := -1, -1
	for i, t := range ts {
		here, before, next := &nested[len(nested)-1], ts.at(i-1).syntax, ts.at(i+1).syntax
		if t.name != "" {
			m.names[t.name] = true
		}
		switch syntax := t.syntax; {
		case t.name != "" && next == ".":
			m.fields[t.name] = append(m.fields[t.name], ts.at(i+2).name)
			if i == itemAt {
				itemAt = i + 2
			}
		case t.name != "" && before == "." && i != itemAt, i == aliasAt:
		case syntax == "from" && before != "distinct", syntax == "join", syntax == "," && here.inFrom, (syntax == "only" || syntax == "lateral") && i == itemAt:
			here.inFrom, itemAt = true, i+1
		case syntax == "(" || syntax == "[":
			nested = append(nested, nesting{i == itemAt, i == itemAt})
			if i == itemAt {
				itemAt++
			}
		case (syntax == ")" || syntax == "]") && len(nested) > 1:
			m.wholeRows = m.wholeRows || here.isJoin && ts.aliasAfter(i) >= 0
			nested = nested[:len(nested)-1]
		case syntax == "*": // After SELECT INTO, it follows a variable.
			m.wholeRows = m.wholeRows || beforeStar[before] || next == "from" || next == "," || before == ")" && m.names["distinct"]
		case syntax == "natural", syntax == "table":
			m.wholeRows = true
		case endsFrom[syntax] && before != ".":
			*here, m.alone[t.name] = nesting{}, true // A few of these can also be names.
		case t.name != "" && i == itemAt:
			aliasAt = m.noteItem(ts, i)
		case t.name != "":
			m.alone[t.name] = true
		}
	}
	return m
}

// noteItem takes the name of an item of FROM, and gives the place of its alias, or -1.
func (m *mentions) noteItem(ts tokens, i int) (aliasAt int) {
	name := ts[i].name
	if aliasAt = ts.aliasAfter(i); aliasAt >= 0 {
		m.aliases[name] = append(m.aliases[name], ts[aliasAt].name)
	}
	// A list after the alias names the columns by their places.
	m.alone[name] = m.alone[name] || ts.at(i+1).syntax == "*" || aliasAt >= 0 && ts.at(aliasAt+1).syntax == "("
	return aliasAt
}

// aliasAfter gives the place of the alias of an item of FROM that ends at i, or -1.
func (ts tokens) aliasAfter(i int) int {
	switch next := ts.at(i + 1); {
	case next.syntax == "as" && ts.at(i+2).name != "":
		return i + 2
	case next.name == "" || joins[next.syntax] || endsFrom[next.syntax] && next.syntax != "loop":
		return -1
	}
	return i + 1
}

// withoutWrites drops the statements that change rows. No query runs one, and a function that signs a user in has some.
func withoutWrites(ts tokens) (kept tokens) {
	writing := false
	for i, t := range ts {
		if i == 0 || beforeStatement[ts[i-1].syntax] {
			writing = writing || ts[i:].beginsWrite()
		}
		if writing = writing && t.syntax != ";"; !writing {
			kept = append(kept, t)
		}
	}
	return kept
}

func (ts tokens) beginsWrite() bool {
	const maxTokensToSet = 8 // UPDATE ONLY schema . table AS alias SET
	switch ts[0].syntax {
	case "insert", "merge":
		return ts.at(1).syntax == "into"
	case "delete":
		return ts.at(1).syntax == "from"
	case "update":
		return slices.ContainsFunc(ts[:min(len(ts), maxTokensToSet)], func(t token) bool { return t.syntax == "set" })
	}
	return false
}

// readsWhole reports whether the text may read whole rows of a table that it names. After a dot, a function's name takes one.
func (m *mentions) readsWhole(t *catalog.Table) bool {
	isNoColumn := func(field string) bool { return t.ColumnIndex(field) < 0 }
	return m.wholeRows || slices.ContainsFunc(append([]string{t.Name}, m.aliases[t.Name]...), func(name string) bool {
		return m.alone[name] || slices.ContainsFunc(m.fields[name], isNoColumn)
	})
}
