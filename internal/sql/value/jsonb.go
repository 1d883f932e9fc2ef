package value

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Tree is a parsed jsonb value, for work that visits every level. Repeated use of Document.Items
// would scan deep values once for each level above them.
type Tree struct {
	Type string
	// Key is set on the children of an object.
	Key string
	// Scalar is a text, numeric or boolean, and NULL for the other types.
	Scalar Value
	// Children of an object have distinct keys, shorter keys first.
	Children []Tree
}

// ParseJSONB checks JSON text and normalises it.
func ParseJSONB(text string) (Value, error) {
	if err := checkJSON(text); err != nil {
		return Null, err
	}
	return normalize(Document(trimSpace(text)), len(text))
}

// Normalize makes a jsonb value from a valid document that a query computed, within limits.
func Normalize(d Document) (Value, error) { return normalize(d, maxTreeNodes) }

func normalize(d Document, nodes int) (Value, error) {
	p := treeParser{rest: string(d), nodes: nodes, budget: len(d) + MaxBytes}
	tree, err := p.parse(0)
	if err != nil {
		return Null, err
	}
	return JSONB(Document(tree.AppendTo(make([]byte, 0, len(d))))), nil
}

// Tree parses a jsonb value.
func (v Value) Tree() Tree {
	p := treeParser{rest: v.s, nodes: len(v.s), budget: len(v.s) + MaxBytes}
	tree, _ := p.parse(0) // Normalised text has parsed before.
	return tree
}

// The depth is beyond what PostgreSQL's stack allows, so every stored document can be held.
const maxTreeDepth, maxTreeNodes = 100_000, 300_000

var errLargeTree = sqlerr.New(sqlerr.ProgramLimitExceeded, "a computed jsonb value exceeds the limit of %d levels or %d parts", maxTreeDepth, maxTreeNodes)

type treeParser struct {
	rest   string
	nodes  int // that may still come
	budget int // for the digits of numbers, since 1e99999 is short to write
}

func (p *treeParser) parse(depth int) (tree Tree, err error) {
	if p.nodes--; p.nodes < 0 {
		return tree, errLargeTree
	}
	tree.Type = Document(p.rest).Type()
	if tree.Type == JSONArray || tree.Type == JSONObject {
		if depth >= maxTreeDepth {
			return tree, errLargeTree
		}
		tree.Children, err = p.children(depth, tree.Type == JSONObject)
		return tree, err
	}
	var token Document
	switch token, p.rest = cutDocument(p.rest); tree.Type {
	case JSONString:
		tree.Scalar.kind = KindText
		tree.Scalar.s, err = token.Unquote()
	case JSONBoolean:
		tree.Scalar = Bool(token == "true")
	case JSONNumber:
		tree.Scalar, err = parseNumeric(string(token))
		if p.budget -= max(len(tree.Scalar.s), tree.Scalar.Scale()); p.budget < 0 {
			err = ErrTooLarge
		}
	}
	return tree, err
}

func (p *treeParser) children(depth int, keyed bool) (children []Tree, err error) {
	for p.rest = skipPunctuation(p.rest[1:]); p.rest[0] != ']' && p.rest[0] != '}'; {
		var key string
		if keyed {
			var quoted Document
			quoted, p.rest = cutDocument(p.rest)
			if key, err = quoted.Unquote(); err != nil {
				return nil, err
			}
		}
		child, err := p.parse(depth + 1)
		if err != nil {
			return nil, err
		}
		child.Key = key
		children = append(children, child)
	}
	p.rest = skipPunctuation(p.rest[1:])
	if keyed {
		children = SortMembers(children)
	}
	return children, nil
}

// SortMembers puts the children of an object in order, in place. Of equal keys the last stays.
func SortMembers(members []Tree) []Tree {
	slices.Reverse(members)
	slices.SortStableFunc(members, func(a, b Tree) int { return compareMemberKeys(a.Key, b.Key) })
	return slices.CompactFunc(members, func(a, b Tree) bool { return a.Key == b.Key })
}

func compareMemberKeys(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// Member finds the index of an object's child.
func (t *Tree) Member(key string) (index int, found bool) {
	return slices.BinarySearchFunc(t.Children, key, func(child Tree, key string) int { return compareMemberKeys(child.Key, key) })
}

// Value is the tree as a jsonb value.
func (t *Tree) Value() Value { return JSONB(Document(t.AppendTo(nil))) }

// AppendTo writes the tree as PostgreSQL prints jsonb.
func (t *Tree) AppendTo(dst []byte) []byte {
	brackets := "[]"
	switch t.Type {
	case JSONNull:
		return append(dst, "null"...)
	case JSONString:
		return AppendJSONString(dst, t.Scalar.s)
	case JSONNumber:
		return appendNumeric(dst, t.Scalar)
	case JSONBoolean:
		return append(dst, [...]string{"false", "true"}[t.Scalar.n]...)
	case JSONObject:
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	for i := range t.Children {
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if t.Type == JSONObject {
			dst = append(AppendJSONString(dst, t.Children[i].Key), ": "...)
		}
		dst = t.Children[i].AppendTo(dst)
	}
	return append(dst, brackets[1])
}

var jsonbTypeOrder = []string{JSONNull, JSONString, JSONNumber, JSONBoolean, JSONArray, JSONObject}

// AppendJSONBKey is AppendKey for a jsonb value whose strings order as what weigh makes of them.
func AppendJSONBKey(dst []byte, v Value, weigh func(string) Value) []byte {
	if v.s == "[]" { // PostgreSQL puts it before every scalar, but only at the top level.
		return append(dst, keyPresent)
	}
	tree := v.Tree()
	return tree.appendKey(dst, weigh)
}

// appendKey has each string, also the key of a member, in the order of what weigh makes of it.
func (t *Tree) appendKey(dst []byte, weigh func(string) Value) []byte {
	dst = append(dst, byte(keyPresent+1+slices.Index(jsonbTypeOrder, t.Type)))
	if t.Type == JSONString {
		return appendScalarKey(dst, weigh(t.Scalar.s))
	}
	if !t.Scalar.IsNull() {
		return appendScalarKey(dst, t.Scalar)
	}
	dst = appendIntKey(dst, int64(len(t.Children)))
	for i := range t.Children {
		if t.Type == JSONObject {
			dst = appendScalarKey(dst, weigh(t.Children[i].Key))
		}
		dst = t.Children[i].appendKey(dst, weigh)
	}
	return dst
}
