package value

// Order is one key of a sort over rows.
type Order struct {
	Column     int  `json:"column"`
	Descending bool `json:"descending,omitempty"`
	NullsFirst bool `json:"nulls_first,omitempty"`
}

// Compare orders two values of the key's column.
func (o Order) Compare(a, b Value) int {
	c := Compare(a, b)
	reverse := o.Descending
	if a.IsNull() || b.IsNull() {
		reverse = o.NullsFirst
	}
	if reverse {
		return -c
	}
	return c
}

// CompareRows orders two rows by keys alone, so different rows may tie.
func CompareRows(keys []Order, a, b Row) int {
	for _, key := range keys {
		if c := key.Compare(a.Value(key.Column), b.Value(key.Column)); c != 0 {
			return c
		}
	}
	return 0
}

// CompareTotal is CompareRows with ties broken by the rows' bytes. Every node and the plain
// executor order results by it, which is why they build the same one.
func CompareTotal(keys []Order, a, b Row) int {
	if a == b {
		return 0
	}
	if c := CompareRows(keys, a, b); c != 0 {
		return c
	}
	if a < b {
		return -1
	}
	return 1
}

// CompareToKey orders a row against the values of keys, which place gives one for each key.
func CompareToKey(keys []Order, row Row, place []Value) int {
	for i, key := range keys {
		if c := key.Compare(row.Value(key.Column), place[i]); c != 0 {
			return c
		}
	}
	return 0
}

// AppendKey appends bytes that order a value of the key's column as Compare does. As with the
// function AppendKey, none is a prefix of another.
func (o Order) AppendKey(dst []byte, v Value) []byte {
	switch {
	case v.IsNull() && o.NullsFirst:
		return append(dst, keyEnd)
	case v.IsNull():
		return append(dst, keyNull)
	}
	start := len(dst)
	dst = AppendKey(dst, v)
	if o.Descending {
		invert(dst[start:])
	}
	return dst
}

func invert(key []byte) {
	for i, b := range key {
		key[i] = ^b
	}
}
