package parse

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The PL/pgSQL parser has no catalog, and its JSON leaves out which block declares a variable and which
// variable RETURN NEXT names. This file makes up for that from a body's tokens.

// outline is what the tokens of a body say.
type outline struct {
	// text is the body as the parser is to see it.
	text      string
	conflicts string
	aliases   map[string]int
	// blocks has the declarations of each block, in the order of the text. Each is nil, or the true one of
	// a variable that text declares as a record, since the parser allows only those to have a field assigned.
	blocks [][]*Scalar
}

// beforeStatement lists the words after which a statement can start.
var beforeStatement = []string{"", ";", "begin", "then", "else", "loop", ">>"}

type outliner struct {
	outline
	body   string
	tokens []token
	words  []string
	// edits has the text that stands in place of some tokens.
	edits map[int]string
}

func readOutline(body string) (outline, error) {
	tokens, err := scan(body)
	if err != nil {
		return outline{}, err
	}
	o := outliner{outline: outline{aliases: map[string]int{}}, body: body, tokens: slices.Collect(tokens), edits: map[int]string{}}
	for _, t := range o.tokens {
		o.words = append(o.words, strings.ToLower(t.text))
	}
	start := 0
	for ; o.word(start) == "#"; start += 3 {
		if o.word(start+1) == "variable_conflict" {
			o.conflicts = o.word(start + 2)
		}
	}
	for i := start; i < len(o.words) && err == nil; i++ {
		switch word := o.word(i); {
		case i > start && !slices.Contains(beforeStatement, o.word(i-1)):
		case word == "declare" || word == "begin":
			i, err = o.readDeclarations(i)
		case word == "return" && o.word(i+1) == "next" && o.word(i+2) != ";":
			o.edits[i+1], o.edits[o.find(i, ";")] = "NEXT (", ");"
		}
	}
	var text strings.Builder
	end := 0
	for i, t := range o.tokens {
		if edit, edited := o.edits[i]; edited {
			text.WriteString(body[end:t.start] + edit)
			end = t.start + len(t.text)
		}
	}
	o.text = text.String() + body[end:]
	return o.outline, err
}

func (o *outliner) word(i int) string {
	if i < 0 || i >= len(o.words) {
		return ""
	}
	return o.words[i]
}

// find gives the place of the next of some words, or the end.
func (o *outliner) find(from int, words ...string) int {
	for from < len(o.words) && !slices.Contains(words, o.words[from]) {
		from++
	}
	return from
}

// readDeclarations reads those of a block, and gives the place of its BEGIN.
func (o *outliner) readDeclarations(i int) (int, error) {
	var declarations []*Scalar
	for ; i < len(o.words) && o.word(i) != "begin"; i++ {
		if o.word(i) == "declare" {
			continue
		}
		typeEnd, end := o.find(i, ";", ":=", "=", "default"), o.find(i, ";")
		words := slices.DeleteFunc(slices.Clone(o.words[i:typeEnd]), func(word string) bool { return word == "constant" })
		if o.readAlias(words) {
			i = end
			continue
		}
		if err := checkDeclaration(words, typeEnd < end); err != nil {
			return 0, err
		}
		var row *Scalar
		if o.word(i+1) != "record" && !slices.Contains(words, "null") && end < len(o.tokens) && o.assignsField(o.word(i)) {
			row = o.declareAsRecord(i+1, typeEnd, end)
		}
		declarations, i = append(declarations, row), end
	}
	o.blocks = append(o.blocks, declarations)
	return i, nil
}

// declareAsRecord replaces a declaration's type and default, and gives them.
func (o *outliner) declareAsRecord(start, typeEnd, end int) *Scalar {
	row := &Scalar{}
	for at := start; at < end; at++ {
		o.edits[at] = ""
		if at < typeEnd {
			row.Type.Type.Name += " " + o.tokens[at].text
		}
	}
	if typeEnd < end {
		row.Default.Expr.Query = o.body[o.tokens[typeEnd+1].start:o.tokens[end].start]
	}
	o.edits[start] = "record"
	return row
}

var parameterAlias = regexp.MustCompile(`^(\w{1,63}) alias for \$(\d{1,3})$`)

// readAlias notes the declaration of an alias for a numbered parameter, if it is in the outermost block and that has no label.
func (o *outliner) readAlias(words []string) bool {
	parts := parameterAlias.FindStringSubmatch(strings.Join(words, " "))
	if parts == nil || len(o.blocks) > 0 || o.find(0, "<<") < o.find(0, "declare") {
		return false
	}
	o.aliases[parts[1]], _ = strconv.Atoi(parts[2])
	return true
}

// assignsField reports whether a field of a variable is the target of an assignment or of an INTO.
func (o *outliner) assignsField(name string) bool {
	for i := o.find(0, name); i < len(o.words); i = o.find(i+1, name) {
		assigned := o.word(i+3) == ":=" || o.word(i+3) == "=" && slices.Contains(beforeStatement, o.word(i-1))
		if o.word(i+1) == "." && (assigned || o.word(i-1) == "into") {
			return true
		}
	}
	return false
}

func checkDeclaration(words []string, hasDefault bool) error {
	switch {
	case len(words) < 2:
		return nil
	case words[1] == "alias" && len(words) > 2 && words[2] == "for":
		return sqlerr.Unsupported("ALIAS, other than for $1 and the like in the outermost block,")
	case slices.Contains(words, "collate"):
		return sqlerr.Unsupported("COLLATE in a declaration")
	case words[1] == "record" && hasDefault:
		return sqlerr.Unsupported("a default for a record variable")
	case slices.Contains([]string{"r", "re", "rec", "reco", "recor"}, words[1]) && (len(words) == 2 || words[2] == "not"):
		return sqlerr.Unsupported("a variable of the type %s, unless that is named with its schema,", words[1]) // The parser takes it for record.
	}
	return nil
}

// numberer gives blocks and loops their variables, which the parser has listed in the order of the text.
type numberer struct {
	*Function
	blocks [][]*Scalar
	next   int
	// lost is set if the tokens and the parser disagree.
	lost bool
}

func (f *Function) number(o outline, parameters int) error {
	n := numberer{Function: f, blocks: o.blocks, next: parameters + 1} // FOUND follows the parameters.
	blocks := 0
	Walk([]Statement{f.Action}, func(kind string, _ Parts) {
		if kind == "block" {
			blocks++
		}
	})
	if blocks == len(o.blocks)+1 { // The parser wraps one that has handlers.
		n.blocks = slices.Insert(n.blocks, 0, nil)
	}
	if n.lost = blocks != len(n.blocks); !n.lost {
		n.statement(f.Action)
	}
	if n.lost || slices.ContainsFunc(f.Variables[n.next:], Variable.declared) {
		return sqlerr.Unsupported("a PL/pgSQL body whose blocks cannot be told apart")
	}
	return nil
}

// declared is false for the parser's own variables, and for what only points to others.
func (v Variable) declared() bool {
	return v.Record != nil || v.Scalar != nil && !v.IsSubject()
}

// IsSubject reports whether the parser made the variable, for the subject of a CASE.
func (v Variable) IsSubject() bool {
	return v.Scalar != nil && strings.HasPrefix(v.Scalar.Name, "__Case__Variable_")
}

func (n *numberer) take() int {
	skipped := slices.IndexFunc(n.Variables[n.next:], Variable.declared)
	if skipped < 0 {
		n.lost = true
		return 0
	}
	n.next += skipped + 1
	return n.next - 1
}

func (n *numberer) statement(s Statement) {
	for key, parts := range s {
		switch kind, _ := s.Unwrap(); kind {
		case "fori":
			parts.Declared = []int{n.take()}
		case "block":
			for _, written := range n.blocks[0] {
				number := n.take()
				if v := &n.Variables[number]; written != nil && v.Record != nil {
					written.Name = v.Record.Name
					*v = Variable{Scalar: written}
				}
				parts.Declared = append(parts.Declared, number)
			}
			n.blocks = n.blocks[1:]
		}
		for _, inner := range parts.Inner() {
			n.statement(inner)
		}
		if len(parts.Handlers()) > 0 {
			parts.Failure = []int{n.take(), n.take()}
		}
		for _, handler := range parts.Handlers() {
			n.statement(handler)
		}
		s[key] = parts
	}
}

// Inner lists the statements inside one in the order of the text, apart from its handlers.
func (p Parts) Inner() []Statement {
	return slices.Concat(p.Body, p.Then, p.ElsIfs, p.Whens, p.Statements, p.Else, p.CaseElse, p.Action)
}

// Walk visits some statements, and all inside them.
func Walk(statements []Statement, visit func(kind string, parts Parts)) {
	for _, s := range statements {
		kind, parts := s.Unwrap()
		visit(kind, parts)
		Walk(append(parts.Inner(), parts.Handlers()...), visit)
	}
}
