package catalog

import (
	_ "embed"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Nodes have their own code for some extensions. A function that is replaced, altered or renamed stays a member of its
// extension, so that code stands for a routine only if all of its definition is the shipped one.

// shippedText has lines of an extension, a name, a digest and the extensions' functions that the routine calls. A line for a
// version that was recorded has "version" as its name. TestEveryShippedRoutineIsListed in package setup writes it.
//
//go:embed shipped.txt
var shippedText string

// shippedList is shippedText.
type shippedList struct {
	// lines has the first three words of each.
	extensions, lines set
	// calls is by extension and name.
	calls map[[2]string][]string
}

var shipped = sync.OnceValue(func() shippedList {
	list := shippedList{set{}, set{}, map[[2]string][]string{}}
	for line := range strings.Lines(shippedText) {
		words := strings.Fields(line)
		list.extensions[words[0]], list.lines[strings.Join(words[:3], " ")] = true, true
		list.calls[[2]string(words)] = union(list.calls[[2]string(words)], words[3:])
	}
	return list
})

// Membership is what the database says of an extension's routine. Decode judges it, and leaves it out.
type Membership struct {
	// Version is the extension's.
	Version string `json:"version"`
	// Definition has all that can change a result, and Body the part of that which can call others.
	Definition string `json:"definition"`
	Body       string `json:"body,omitempty"`
	// Untouched is set if the transaction that installed this version was the last to write the routine.
	Untouched bool `json:"untouched,omitempty"`
}

// member is a function or an operator that has a Membership.
type member struct {
	*Membership
	extension string
	// line has the first three words of its line in shippedText.
	line   string
	disown func()
}

var (
	word      = regexp.MustCompile(`\w+`)
	qualifier = regexp.MustCompile(`("(?:[^"]|"")+"|[\pL_][\pL\pN_$]*)\.`)
	layout    = regexp.MustCompile(`[\s";]`)
)

func (c *Catalog) members() (members []member) {
	homes := set{}
	for _, s := range c.Signatures {
		homes[s.Schema] = homes[s.Schema] || s.Membership != nil
	}
	add := func(m *Membership, extension, name string, args []string, disown func()) {
		if m == nil {
			return
		}
		text := qualifier.ReplaceAllStringFunc(m.Definition+" "+m.Body, func(written string) string {
			if homes[strings.ReplaceAll(strings.Trim(strings.TrimSuffix(written, "."), `"`), `""`, `"`)] {
				return ""
			}
			return written
		})
		parts := []string{strings.ToLower(layout.ReplaceAllString(text, ""))}
		for _, arg := range args {
			parts = append(parts, bareType(arg))
		}
		members = append(members, member{m, extension, fmt.Sprintf("%s %s %08x", extension, name, crc32.ChecksumIEEE([]byte(strings.Join(parts, " ")))), disown})
	}
	for _, s := range c.Signatures {
		add(s.Membership, s.Origin, s.Name, s.Args, func() { s.Origin, s.Altered = "", true })
	}
	for _, op := range c.Operators {
		add(op.Membership, op.Origin, op.Name, op.Args, func() { op.Origin = "" })
	}
	return members
}

func bareType(typ string) string { return typ[strings.LastIndexByte(typ, '.')+1:] }

// disownAltered takes its origin from each routine that is not as it was shipped. Nothing is known of a version that was not
// recorded, so there a routine also counts if it is as it was installed.
func (c *Catalog) disownAltered() {
	for _, m := range c.members() {
		list := shipped()
		if list.extensions[m.extension] && !list.lines[m.line] && (!m.Untouched || list.lines[m.versionLine()]) {
			m.disown()
		}
	}
	for _, s := range c.Signatures {
		s.Membership = nil
	}
	for _, op := range c.Operators {
		op.Membership = nil
	}
}

func (m member) versionLine() string { return m.extension + " version " + m.Version }

// ShippedLines gives the lines of shipped.txt for a document that was only unmarshalled, of extensions that were just installed.
func (c *Catalog) ShippedLines() (lines []string) {
	functions := set{}
	for _, s := range c.Signatures {
		functions[s.Name] = functions[s.Name] || s.Membership != nil
	}
	for _, m := range c.members() {
		// A built-in function that is named with its schema is none of an extension's.
		words := word.FindAllString(strings.ReplaceAll(strings.ToLower(m.Body), BuiltIn+".", BuiltIn), -1)
		calls := union(slices.DeleteFunc(words, func(name string) bool { return !functions[name] }), nil)
		lines = append(lines, m.versionLine(), strings.Join(append([]string{m.line}, calls...), " "))
	}
	return union(lines, nil)
}

// OriginOf gives a signature's Origin, unless it calls an extension's function that has been altered.
func (c *Catalog) OriginOf(s *Signature) string {
	if s.Origin == "" || s.Origin == BuiltIn || c.callsOnlyShipped(s, set{}) {
		return s.Origin
	}
	return ""
}

// OriginOfOperator is OriginOf for an operator.
func (c *Catalog) OriginOfOperator(op *Operator) string {
	s := find(c.SignaturesOf(op.Calls.Schema, op.Calls.Name), func(s *Signature) bool { return s.ID == op.Calls.ID })
	if s != nil && c.OriginOf(s) == "" || c.Function(op.Calls) != nil {
		return ""
	}
	return op.Origin
}

func (c *Catalog) callsOnlyShipped(caller *Signature, seen set) bool {
	for _, name := range shipped().calls[[2]string{caller.Origin, caller.Name}] {
		if seen[name] {
			continue
		}
		seen[name] = true
		callees := c.signaturesNamed(name)
		if len(callees) == 0 || slices.ContainsFunc(callees, func(s *Signature) bool { return s.Altered || !c.callsOnlyShipped(s, seen) }) {
			return false
		}
	}
	return true
}

func (c *Catalog) signaturesNamed(name string) []*Signature {
	c.consult(name)
	return filter(c.Signatures, func(s *Signature) bool { return s.Name == name })
}

// orderedBy has the functions by which the extensions' types that nodes sort and group do so.
var orderedBy = map[string][]string{citext: {"citext_cmp", "citext_eq", "citext_hash"}, "ltree": {"ltree_cmp", "ltree_eq", "hash_ltree"}}

// alteredOrder stands for the operator class of such a type, if one of those has been altered.
func (c *Catalog) alteredOrder(typ string) *Order {
	for _, name := range orderedBy[bareType(typ)] {
		if slices.ContainsFunc(c.signaturesNamed(name), func(s *Signature) bool { return s.Altered }) {
			return &Order{Name: typ, Class: "of the replaced function " + name}
		}
	}
	return nil
}
