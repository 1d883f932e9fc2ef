package catalog

import "github.com/fanlight/fanlight/internal/sql/value"

// Function is a user's function.
type Function struct {
	Object
	// ID is the OID on PostgreSQL, and zero on the stand-in.
	ID uint32 `json:"id,omitempty"`
	// Bindings is for the defaults, and for a body in the standard's form.
	Bindings   *Bindings  `json:"bindings,omitempty"`
	Args       []Argument `json:"args,omitempty"`
	Result     value.Type `json:"result"`
	ReturnsSet bool       `json:"returns_set,omitempty"`
	// ResultDomain names the domain that Result is the base of, as DomainOf reads it.
	ResultDomain string `json:"result_domain,omitempty"`
	// ResultRow is the qualified name of the table, view or composite type whose rows it returns.
	ResultRow string `json:"result_row,omitempty"`
	// DroppedColumns counts those that ResultRow has lost.
	DroppedColumns int `json:"dropped_columns,omitempty"`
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
	// Unsupported, if set, says why calls are refused.
	Unsupported string `json:"unsupported,omitempty"`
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

// Bindings records what PostgreSQL resolved the names in stored text to, where the text leaves that
// open. Where it is nil, the text has to be resolved as if it were new.
type Bindings struct {
	// Uses has the IDs of its functions and operators that are not built in. No other can be meant,
	// however well a later overload fits.
	Uses []uint32 `json:"uses,omitempty"`
	// Implies has those of the operators that stand behind syntax that shows none, such as USING.
	Implies []uint32 `json:"implies,omitempty"`
	// Casts has the functions behind its casts, which it keeps if those are dropped. A later cast is not its own.
	Casts []*Cast `json:"casts,omitempty"`
	// Coerced has the domains that it converts to implicitly, though it shows a cast. The value is
	// true if it casts to that domain explicitly too.
	Coerced map[string]bool `json:"coerced,omitempty"`
	// Rows has the items of its FROM clauses, if it may use the whole row of one that is no table or view.
	Rows []RowNames `json:"rows,omitempty"`
}

// RowNames has the names of an item of a FROM clause as they were written. The printed ones are made unique.
type RowNames struct {
	Alias  string   `json:"alias"`
	Fields []string `json:"fields"`
	// Width is how many columns a table, view or function had then, dropped ones included. Only a function has Fields too.
	Width int `json:"width,omitempty"`
}

// Signature declares a routine whose body is not described: an extension's function, an aggregate, a
// procedure, or a built-in function that has been replaced or that not everyone may call.
type Signature struct {
	Object
	ID   uint32 `json:"id"`
	Kind string `json:"kind"` // as in package resolve
	// Args names types as package resolve does.
	Args     []string `json:"args,omitempty"`
	Labels   []string `json:"labels,omitempty"`
	Defaults int      `json:"defaults,omitempty"`
	Variadic bool     `json:"variadic,omitempty"`
	// Origin is the name of its extension, or BuiltIn, or else empty. Planning asks OriginOf.
	Origin string `json:"origin,omitempty"`
	// Altered is set in its place for an extension's function that is not as it was shipped.
	Altered    bool        `json:"altered,omitempty"`
	Membership *Membership `json:"membership,omitempty"`
	// Restricted is set if only Grants say who may call it. Otherwise everyone may.
	Restricted bool `json:"restricted,omitempty"`
	// Aggregate is set for one of the application's.
	Aggregate *Aggregate `json:"aggregate,omitempty"`
}

// Aggregate says how an aggregate folds its rows.
type Aggregate struct {
	Step  Reference `json:"step"`
	Final Reference `json:"final,omitzero"`
	// State names a type as package resolve does. Initial is the text of its first value, or nil for NULL.
	State   string  `json:"state"`
	Initial *string `json:"initial,omitempty"`
}

// BuiltIn is the origin of a function that is as PostgreSQL defines it.
const BuiltIn = "pg_catalog"

// Operator is an operator that is not built in.
type Operator struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	ID     uint32 `json:"id,omitempty"`
	// Args names types as package resolve does. A prefix operator has one.
	Args  []string  `json:"args,omitempty"`
	Calls Reference `json:"calls,omitzero"`
	// Origin is the name of its extension, if it has one. Planning asks OriginOfOperator.
	Origin     string      `json:"origin,omitempty"`
	Membership *Membership `json:"membership,omitempty"`
}

// Reference points to a function.
type Reference struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	ID     uint32 `json:"id"`
}

// Cast is a cast that is neither one of citext's nor as PostgreSQL made it.
type Cast struct {
	// Name is the type that it casts from, and Target the one that it casts to, as package resolve names them.
	Name   string `json:"name,omitempty"`
	Target string `json:"target,omitempty"`
	// Context and Method are the letters of pg_cast.
	Context string    `json:"context,omitempty"`
	Method  string    `json:"method,omitempty"`
	Calls   Reference `json:"calls,omitzero"`
}

// Type is a type that is not built in, and not among the enums, the domains or the rows of tables
// and views. Arrays are left out.
type Type struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Kind and Category are the letters of pg_type.
	Kind      string `json:"kind"`
	Category  string `json:"category"`
	Preferred bool   `json:"preferred,omitempty"`
	// Over is as in resolve.Info.
	Over string `json:"over,omitempty"`
	// Fields are those of a composite type.
	Fields []*Column `json:"fields,omitempty"`
	// Continuous marks a range that has its bounds' usual order, and no canonical function.
	Continuous bool `json:"continuous,omitempty"`
}

// Relation is a relation that cannot be read, but that hides others of its name later in a search path.
type Relation struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	Kind   string `json:"kind"` // "sequence", "index", "composite type", or a description of any other
}

// Order says that an operator class of the application's or an extension's sorts or groups a type.
type Order struct {
	// Name is the type, as package resolve names it.
	Name  string `json:"name"`
	Class string `json:"class"`
}

// NamedCollation is a collation that is not built in, or a built-in one that shares its name with such a one.
type NamedCollation struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Rules is nil for the database's own.
	Rules            *Collation `json:"rules,omitempty"`
	Nondeterministic bool       `json:"nondeterministic,omitempty"`
}
