package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"unicode/utf8"
)

// An edit is a JSON document that turns one catalog into the next, so that a migration costs the log what it changed.
// It is made through reflection, so that a new field cannot be forgotten.

// ErrOtherEdition says that an edit was made for another catalog.
var ErrOtherEdition = errors.New("the edit does not fit the catalog")

// leastSplicedBytes is the length from which a text is not sent whole.
const leastSplicedBytes = 256

type edit struct {
	// From is the Stamp.Edition that it applies to.
	From  uint64 `json:"from"`
	Patch *patch `json:"patch"`
}

// patch changes one value. A nil one changes nothing.
type patch struct {
	Whole json.RawMessage `json:"whole,omitempty"`
	// Fields is for a struct, by the names in Go, which are therefore stored.
	Fields map[string]*patch `json:"fields,omitempty"`
	// Set and Remove are for a map. So is Fields, for the long texts in one.
	Set    json.RawMessage `json:"set,omitempty"`
	Remove []string        `json:"remove,omitempty"`
	// Pieces make up a list or a text.
	Pieces []piece `json:"pieces,omitempty"`
}

// piece is a run of the old items, and then some new ones.
type piece struct {
	From int             `json:"from,omitempty"`
	To   int             `json:"to,omitempty"`
	New  json.RawMessage `json:"new,omitempty"`
}

// EditTo gives the edit with which WithEdit makes the next catalog from this one. Both have stamps.
func (c *Catalog) EditTo(next *Catalog) []byte {
	return mustEncode(edit{From: c.Stamp.Edition, Patch: patchOf(reflect.ValueOf(c), reflect.ValueOf(next))})
}

// WithEdit gives the catalog after an edit. The two share all that it leaves alone.
func (c *Catalog) WithEdit(document []byte) (*Catalog, error) {
	var e edit
	if err := json.Unmarshal(document, &e); err != nil {
		return nil, fmt.Errorf("reading an edit of the catalog: %w", err)
	}
	if c.Stamp == nil || c.Stamp.Edition != e.From {
		return nil, ErrOtherEdition
	}
	edited := c
	if err := e.Patch.apply(reflect.ValueOf(&edited).Elem()); err != nil {
		return nil, fmt.Errorf("editing the catalog: %w", err)
	}
	return edited, nil
}

func mustEncode(part any) []byte {
	text, err := json.Marshal(part)
	if err != nil {
		panic(err) // A catalog holds only strings, integers and booleans.
	}
	return text
}

func patchOf(old, now reflect.Value) *patch {
	switch kind := now.Kind(); {
	case kind == reflect.Map && old.Len() > 0 && now.Len() > 0:
		return mapPatch(old, now)
	case kind == reflect.Slice && now.Type().Elem().Kind() == reflect.Pointer && old.Len() > 0 && now.Len() > 0:
		return listPatch(old, now)
	case kind == reflect.Pointer && !old.IsNil() && !now.IsNil() && now.Elem().Kind() == reflect.Struct:
		return structPatch(old.Elem(), now.Elem())
	case identical(old, now):
		return nil
	case kind == reflect.String && now.Len() >= leastSplicedBytes:
		return textPatch(old.String(), now.String())
	}
	return &patch{Whole: mustEncode(now.Interface())}
}

// identical is deep equality. Unlike same, it tells an empty list from a missing one.
func identical(a, b reflect.Value) bool {
	return a.Kind() == reflect.Pointer && shallowCopies(a, b) || reflect.DeepEqual(a.Interface(), b.Interface())
}

func structPatch(old, now reflect.Value) *patch {
	fields := map[string]*patch{}
	for field := range now.Type().Fields() {
		if !field.IsExported() {
			continue
		}
		if p := patchOf(old.FieldByIndex(field.Index), now.FieldByIndex(field.Index)); p != nil {
			fields[field.Name] = p
		}
	}
	if len(fields) == 0 {
		return nil
	}
	return &patch{Fields: fields}
}

func mapPatch(old, now reflect.Value) *patch {
	if old.UnsafePointer() == now.UnsafePointer() {
		return nil
	}
	set, texts, kept := reflect.MakeMap(now.Type()), map[string]*patch{}, 0
	key, item := reflect.New(now.Type().Key()).Elem(), reflect.New(now.Type().Elem()).Elem()
	for items := now.MapRange(); items.Next(); {
		key.SetIterKey(items)
		item.SetIterValue(items)
		was := old.MapIndex(key)
		if was.IsValid() {
			kept++
		}
		switch {
		case was.IsValid() && identical(was, item):
		case was.IsValid() && key.Kind() == reflect.String && item.Kind() == reflect.String:
			texts[key.String()] = patchOf(was, item)
		default:
			set.SetMapIndex(key, item)
		}
	}
	if set.Len()+len(texts) == 0 && kept == old.Len() {
		return nil
	}
	p := &patch{Set: mustEncode(set.Interface()), Fields: texts}
	for keys := old.MapRange(); kept+len(p.Remove) < old.Len() && keys.Next(); {
		if !now.MapIndex(keys.Key()).IsValid() {
			p.Remove = append(p.Remove, fmt.Sprint(keys.Key()))
		}
	}
	return p
}

// listPatch looks for each item where the last one left off, and otherwise by its schema and name.
func listPatch(old, now reflect.Value) *patch {
	nameOf := namer(now.Type())
	var places map[[2]string][]int
	find := func(item reflect.Value, next int) int {
		if next < old.Len() && identical(old.Index(next), item) {
			return next
		}
		if places == nil {
			places = make(map[[2]string][]int, old.Len())
			for i := range old.Len() {
				name := nameOf(old.Index(i))
				places[name] = append(places[name], i)
			}
		}
		for _, i := range places[nameOf(item)] {
			if identical(old.Index(i), item) {
				return i
			}
		}
		return -1
	}
	pieces := []piece{{}}
	for i := range now.Len() {
		last := &pieces[len(pieces)-1]
		switch found := find(now.Index(i), last.To); {
		case found == last.To && last.New == nil:
			last.To++
		case found >= 0:
			pieces = append(pieces, piece{From: found, To: found + 1})
		default:
			pieces = append(pieces, piece{From: last.To, To: last.To, New: mustEncode(now.Slice(i, i+1).Interface())})
		}
	}
	if len(pieces) == 1 && pieces[0].To == old.Len() {
		return nil
	}
	return &patch{Pieces: pieces}
}

func textPatch(old, now string) *patch {
	head, tail, most := 0, 0, min(len(old), len(now))
	for head < most && old[head] == now[head] && now[head] < utf8.RuneSelf {
		head++
	}
	for head+tail < most && old[len(old)-1-tail] == now[len(now)-1-tail] && now[len(now)-1-tail] < utf8.RuneSelf {
		tail++
	}
	return &patch{Pieces: []piece{{To: head, New: mustEncode(now[head : len(now)-tail])}, {From: len(old) - tail, To: len(old)}}}
}

// apply sets a variable, and changes nothing that it refers to.
func (p *patch) apply(v reflect.Value) error {
	switch kind := v.Kind(); {
	case p == nil:
		return nil
	case p.Whole != nil:
		v.SetZero()
		return json.Unmarshal(p.Whole, v.Addr().Interface())
	case kind == reflect.Pointer && v.Elem().Kind() == reflect.Struct:
		return p.applyFields(v)
	case kind == reflect.Map:
		return p.applyItems(v)
	case kind == reflect.Slice, kind == reflect.String:
		return p.applyPieces(v)
	}
	return ErrOtherEdition
}

func (p *patch) applyFields(v reflect.Value) error {
	own := reflect.New(v.Type().Elem())
	own.Elem().Set(v.Elem())
	v.Set(own)
	for name, inner := range p.Fields {
		field := own.Elem().FieldByName(name)
		if !field.CanSet() { // It is a later release's, which Decode ignores too.
			continue
		}
		if err := inner.apply(field); err != nil {
			return err
		}
	}
	return nil
}

func (p *patch) applyItems(v reflect.Value) error {
	own := reflect.MakeMapWithSize(v.Type(), v.Len())
	key, item := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
	for items := v.MapRange(); items.Next(); {
		key.SetIterKey(items)
		item.SetIterValue(items)
		own.SetMapIndex(key, item)
	}
	for name, inner := range p.Fields {
		key.SetString(name)
		was := v.MapIndex(key)
		if !was.IsValid() {
			return ErrOtherEdition
		}
		item.Set(was)
		if err := inner.apply(item); err != nil {
			return err
		}
		own.SetMapIndex(key, item)
	}
	for _, text := range p.Remove {
		if key.CanUint() {
			number, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return err
			}
			key.SetUint(number)
		} else {
			key.SetString(text)
		}
		own.SetMapIndex(key, reflect.Value{})
	}
	v.Set(own)
	return json.Unmarshal(p.Set, v.Addr().Interface()) // It makes each item anew.
}

func (p *patch) applyPieces(v reflect.Value) error {
	own := reflect.New(v.Type()).Elem()
	for _, piece := range p.Pieces {
		if piece.From < 0 || piece.From > piece.To || piece.To > v.Len() {
			return ErrOtherEdition
		}
		kept, added := v.Slice(piece.From, piece.To), reflect.New(v.Type())
		if piece.New != nil {
			if err := json.Unmarshal(piece.New, added.Interface()); err != nil {
				return err
			}
		}
		if v.Kind() == reflect.String {
			own.SetString(own.String() + kept.String() + added.Elem().String())
		} else {
			own.Set(reflect.AppendSlice(reflect.AppendSlice(own, kept), added.Elem()))
		}
	}
	v.Set(own)
	return nil
}
