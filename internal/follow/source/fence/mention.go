package fence

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A description has the names of other objects in it, and sometimes their parts, such as a domain's
// base type. So it is read again when anything that it mentions has changed.

const fewWords = 16

// mentions gives a test of whether a description, as JSON, may hold one of the names.
func mentions(names []string) func(text []byte) bool {
	words := map[string]bool{}
	var wordless [][]byte
	for _, name := range names {
		text := asJSON(name)
		if parts := bytes.FieldsFunc(text, endsWord); len(parts) > 0 {
			words[string(parts[0])] = true
		} else {
			wordless = append(wordless, text[1:len(text)-1])
		}
	}
	var few [][]byte // Searching for those is much quicker than splitting a text.
	if len(words) <= fewWords {
		for word := range words {
			few = append(few, []byte(word))
		}
		few = append(few, wordless...)
	}
	return func(text []byte) bool {
		if len(words) <= fewWords && !slices.ContainsFunc(few, func(word []byte) bool { return bytes.Contains(text, word) }) {
			return false
		}
		for word := range bytes.FieldsFuncSeq(text, endsWord) {
			if words[string(word)] {
				return true
			}
		}
		return slices.ContainsFunc(wordless, func(name []byte) bool { return bytes.Contains(text, name) })
	}
}

func endsWord(r rune) bool {
	return r < 0x80 && r != '_' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
}

// asJSON leaves the characters of operators as they are.
func asJSON(described any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(described); err != nil {
		panic(err) // A catalog holds only strings, integers and booleans.
	}
	return bytes.TrimSpace(text.Bytes())
}

// mentionsRelations is mentions for relations. A description names one with its schema, unless that is pg_catalog.
func mentionsRelations(places []catalog.Place) func(text []byte) bool {
	var schemas []string
	for _, place := range places {
		schemas = append(schemas, place.Schema)
	}
	name, schema, unqualified := mentions(bareNames(places)), mentions(schemas), slices.Contains(schemas, "pg_catalog")
	return func(text []byte) bool { return name(text) && (unqualified || schema(text)) }
}

func bareNames(places []catalog.Place) (names []string) {
	for _, place := range places {
		names = append(names, place.Name)
	}
	return names
}

// texts has the JSON of the tables that were last searched.
type texts map[catalog.TableID]tableText

// tableText holds for as long as the table has that first column, since each description has columns of its own.
type tableText struct {
	first *catalog.Column
	json  []byte
}

func (known texts) of(table *catalog.Table) []byte {
	if len(table.Columns) == 0 {
		return asJSON(table)
	}
	text := known[table.ID]
	if text.first != table.Columns[0] {
		text = tableText{table.Columns[0], asJSON(table)}
		known[table.ID] = text
	}
	return text.json
}

// relationsWhere lists the tables and views whose descriptions pass a test.
func (known texts) relationsWhere(cat *catalog.Catalog, test func(text []byte) bool) (places []catalog.Place) {
	if len(known) > 2*len(cat.Tables) {
		clear(known)
	}
	for _, table := range cat.Tables {
		if test(known.of(table)) {
			places = append(places, table.Place())
		}
	}
	return append(places, namesWhere(cat.Views, (*catalog.View).Place, test)...)
}

func namesWhere[T, Name any](objects []T, name func(T) Name, test func(text []byte) bool) (names []Name) {
	for _, object := range objects {
		if test(asJSON(object)) {
			names = append(names, name(object))
		}
	}
	return names
}
