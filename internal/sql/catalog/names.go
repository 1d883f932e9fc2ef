package catalog

import "github.com/fanlight/fanlight/internal/sql/value"

// Function is a user's function.
type Function struct {
	Object
	Args       []Argument `json:"args,omitempty"`
	Result     value.Type `json:"result"`
	ReturnsSet bool       `json:"returns_set,omitempty"`
	// ResultDomain names the domain that Result is the base of, as DomainOf reads it.
	ResultDomain string `json:"result_domain,omitempty"`
	// ResultRow is the qualified name of the table, view or composite type whose rows it returns.
	ResultRow string `json:"result_row,omitempty"`
	// Columns are those of ResultRow, or else the OUT or TABLE parameters.
	Columns         []Argument `json:"columns,omitempty"`
	Language        string     `json:"language"`
	Body            string     `json:"body"`
	Volatility      string     `json:"volatility"` // "immutable", "stable" or "volatile"
	Strict          bool       `json:"strict,omitempty"`
	SecurityDefiner bool       `json:"security_definer,omitempty"`
	Variadic        bool       `json:"variadic,omitempty"`
	// Settings holds the function's SET clauses, such as search_path.
	Settings map[string]string `json:"settings,omitempty"`
}

// Argument is an argument or a result column of a function.
type Argument struct {
	Name    string     `json:"name,omitempty"`
	Type    value.Type `json:"type"`
	Default string     `json:"default,omitempty"`
	// Domain names the domain that Type is the base of, as DomainOf reads it.
	Domain string `json:"domain,omitempty"`
	// Position counts from 1 among all parameters. One that is INOUT is an argument and a column.
	Position int `json:"position,omitempty"`
	// Collation is that of a column of ResultRow, or nil for the database's own.
	Collation *Collation `json:"collation,omitempty"`
}

// Enum is an enumerated type, with its labels in order.
type Enum struct {
	Schema string   `json:"schema"`
	Name   string   `json:"name"`
	Labels []string `json:"labels"`
}

// Domain is a named, constrained type.
type Domain struct {
	Schema  string     `json:"schema"`
	Name    string     `json:"name"`
	Type    value.Type `json:"type"`
	NotNull bool       `json:"not_null,omitempty"`
	Checks  []*Check   `json:"checks,omitempty"`
	// Over names the domain that it is defined over, as DomainOf reads it. Those constraints hold too.
	Over string `json:"over,omitempty"`
	// Collation is nil for the database's own.
	Collation *Collation `json:"collation,omitempty"`
}

// Operator is a user's operator. Left is zero for a prefix operator.
type Operator struct {
	Schema string     `json:"schema"`
	Name   string     `json:"name"`
	Left   value.Type `json:"left,omitzero"`
	Right  value.Type `json:"right"`
}

// Cast is a cast that calls a user's function.
type Cast struct {
	From value.Type `json:"from"`
	To   value.Type `json:"to"`
}
