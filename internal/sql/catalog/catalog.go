// Package catalog describes a database at one position: its tables, views, functions, roles,
// grants and policies. It travels through the log as one JSON document.
//
// Expressions and bodies are SQL text. A Catalog is immutable once it is shared.
package catalog

import "github.com/fanlight/fanlight/internal/sql/value"

// Version is the format of the JSON document. New fields do not raise it, because running nodes of the last
// release must read a new setup's document. The formats of the files that hold one are raised instead.
const Version = 2

// Public is the role name that stands for every role.
const Public = "public"

// TableID is a table's OID. It survives a rename, and a table that is created again gets a new one.
type TableID uint32

// Catalog is the whole description. differences.go explains the doubt tags.
type Catalog struct {
	Version   int         `json:"version"`
	Collation Collation   `json:"collation"`
	Schemas   []*Schema   `json:"schemas"`
	Roles     []*Role     `json:"roles" doubt:"roles"`
	Tables    []*Table    `json:"tables"`
	Views     []*View     `json:"views"`
	Functions []*Function `json:"functions"`
	Enums     []*Enum     `json:"enums"`
	Domains   []*Domain   `json:"domains"`
	// Settings holds what every login starts with, by the settings' names in lower case. One that is
	// missing has PostgreSQL's default, and UTC for its zone. RoleSettings prevail.
	Settings     map[string]Setting            `json:"settings,omitempty" doubt:"settings"`
	RoleSettings map[string]map[string]Setting `json:"role_settings,omitempty" doubt:"roles"`
	// SettingClaims names the claims that custom settings stand for.
	SettingClaims map[string]string `json:"setting_claims,omitempty" doubt:"settings"`
	// FixedSettings holds the custom settings whose defaults the operator has declared to be meant for every subscriber.
	FixedSettings map[string]bool `json:"fixed_settings,omitempty" doubt:"settings"`
	// AskedSettings holds the settings of claims for which the server's own default was looked up, since those cannot
	// be listed. It has all of SettingClaims, patterns too, except on the stand-in and from an earlier release's setup.
	AskedSettings map[string]bool `json:"asked_settings,omitempty" doubt:"settings"`
	// Facts has the results of version() and current_database(), by those names.
	Facts map[string]string `json:"facts,omitempty" doubt:"settings"`
	// StyledTypes lists, for opaque types, the types inside them whose text depends on settings.
	StyledTypes map[string][]value.Base `json:"styled_types,omitempty"`
	// Glibc is the release of the database's C library, such as "2.36", or "none" if it is another.
	// It is empty if it is not known. "2.31.12" is a 2.31 with Unicode 12.
	Glibc string `json:"glibc,omitempty"`
	// ICU is the version of the root collation of the database's ICU, such as "153.120", if it has one.
	// That of release 73 ends in ".73", and one that fails the setup's sample is "1.0".
	ICU string `json:"icu,omitempty"`
	// Samples has digests of what the math library and extensions compute. They tell one build or processor from another.
	Samples map[string]string `json:"samples,omitempty"`
	// Accepted has the name of each Library that is taken on trust.
	Accepted map[string]bool `json:"accepted,omitempty" doubt:"settings"`
	// Zones is how the database's time zones differ from the built-in ones. See value.PatchedZones.
	Zones string `json:"zones,omitempty" doubt:"zones"`
	// MixedZones names, in lower case, the zones whose rules have changed since the server started. A session
	// keeps the rules that it has read.
	MixedZones []string `json:"mixed_zones,omitempty" doubt:"zones"`
	// Release is PostgreSQL's major version. It is zero on the stand-in, whose stored text is as it was
	// typed, and which has the functions of citext wherever they are asked for.
	Release int `json:"release,omitempty"`
	// Minor is the number of its minor release. Answers depend on it only through Unfixed.
	Minor int `json:"minor,omitempty" doubt:"nobody"`
	// CITextSchema is where citext is installed.
	CITextSchema string `json:"citext_schema,omitempty" doubt:"citext"`
	// CType is the database's LC_CTYPE, which text search and trigrams follow under any provider.
	CType string `json:"ctype,omitempty"`
	// Searches has the schemas of the text search configurations simple and english, and of the dictionary
	// unaccent. One is missing if it has been altered, or if another of its kind has its name.
	Searches map[string]string `json:"searches,omitempty"`
	// EditedSearches has those of them for which the server's files give other words than the ones that it came with.
	EditedSearches map[string]bool `json:"edited_searches,omitempty"`
	// UnreadSearches has those whose files nodes could not read, so that a word which was added would go unseen.
	// It is empty on a managed service, where nobody can add one.
	UnreadSearches map[string]bool `json:"unread_searches,omitempty"`
	// SearchVersion changes whenever one of those configurations is altered, even if it is then restored.
	SearchVersion string `json:"search_version,omitempty" doubt:"nobody"`
	// These hold all else that is not built in and that a name can stand for, extensions' included.
	Signatures []*Signature      `json:"signatures,omitempty"`
	Operators  []*Operator       `json:"operators,omitempty"`
	Casts      []*Cast           `json:"casts,omitempty"`
	Types      []*Type           `json:"types,omitempty"`
	Relations  []*Relation       `json:"relations,omitempty"`
	Collations []*NamedCollation `json:"collations,omitempty"`
	Orders     []*Order          `json:"orders,omitempty"`
	// BuiltinCollations names, in order, those that the server came with and still has. The stand-in lists none.
	BuiltinCollations []string `json:"builtin_collations,omitempty"`
	// Edited has, in order, the old and new names of the built-in functions, operators, types and casts that a
	// superuser has renamed, moved, redefined or deleted. A cast is named like "int4::bool".
	Edited []string `json:"edited,omitempty"`
	// OrderSecret keys the hashes by which hidden rows tie. The reader draws one for each history, and the stand-in
	// for each directory. Only nodes may ever see it.
	OrderSecret string `json:"order_secret,omitempty" doubt:"order secret"`
	// Stamp is set on PostgreSQL.
	Stamp *Stamp `json:"stamp,omitempty" doubt:"nobody"`
	// Doubt is set by the reader of the log, never by the database.
	Doubt *Doubt `json:"doubt,omitempty" doubt:"nobody"`

	StandIn StandIn `json:"stand_in,omitzero" doubt:"nobody"`

	// reads is set only in a view that Recording made.
	reads *Reads
}

// Collation says how text orders.
type Collation struct {
	Provider string `json:"provider"` // "libc", "icu" or "builtin"
	Locale   string `json:"locale"`
	// CType is the libc locale for letters and their case, if it is another.
	CType string `json:"ctype,omitempty"`
	// Version is that of the provider. The planner fills it in, from the catalog.
	Version string `json:"-"`
	// Trusted is filled in with it. It is set if the operator has accepted an order that nodes cannot verify.
	Trusted bool `json:"-"`
	// ID is set for the application's own, which conflicts even with another that orders alike.
	ID uint32 `json:"id,omitempty"`
	// OrBasic marks a pg_c_utf8 that may be ucs_basic, which the stand-in once stored alike. It conflicts with
	// neither, and whatever would tell them apart is refused.
	OrBasic bool `json:"or_basic,omitempty"`
}

// Grant gives a role one privilege, named as in SQL: "SELECT", "USAGE", "EXECUTE" and so on.
// Default privileges, such as EXECUTE for everyone, are listed too.
type Grant struct {
	Role      string `json:"role"`
	Privilege string `json:"privilege"`
}

// Object is what everything with an owner has. Schema is empty for a schema itself.
type Object struct {
	Schema string  `json:"schema,omitempty"`
	Name   string  `json:"name"`
	Owner  string  `json:"owner"`
	Grants []Grant `json:"grants,omitempty"`
}

// Schema is a namespace.
type Schema struct {
	Object
}

// Role is a database role. Passwords are never in the catalog.
type Role struct {
	// ID is the OID on PostgreSQL, and zero on the stand-in.
	ID        uint32 `json:"id,omitempty"`
	Name      string `json:"name"`
	Superuser bool   `json:"superuser,omitempty"`
	BypassRLS bool   `json:"bypass_rls,omitempty"`
	// Inherits lists the roles whose privileges this one inherits directly.
	Inherits []string `json:"inherits,omitempty"`
	// AlsoMemberOf lists its other direct memberships, and MayNotBecome those of either list that do not allow SET ROLE.
	// These and Login are set only on PostgreSQL. Read them through Catalog.Reached and Role.LogsIn.
	AlsoMemberOf []string `json:"also_member_of,omitempty"`
	MayNotBecome []string `json:"may_not_become,omitempty"`
	Login        bool     `json:"login,omitempty"`
	// MayNotInherit has those of Inherits that an earlier stand-in may have listed wrongly. The role's queries are then refused.
	MayNotInherit []string `json:"may_not_inherit,omitempty"`

	Account Account `json:"account,omitzero"`
}

// Table is a published table.
type Table struct {
	Object
	ID TableID `json:"id"`
	// Columns has one item for each column that the table ever had, and a row has one value for
	// each. A column's index therefore never changes.
	Columns []*Column `json:"columns"`
	// Key lists the columns that identify a row in the log. Without one, the whole row does,
	// and the table may hold duplicates.
	Key []int `json:"key,omitempty"`
	// Primary is set if the primary key need not be Key.
	Primary          *Primary      `json:"primary,omitempty"`
	Indexes          []*Index      `json:"indexes,omitempty"`
	OtherIndexes     []*OtherIndex `json:"other_indexes,omitempty"`
	Checks           []*Check      `json:"checks,omitempty"`
	ForeignKeys      []*ForeignKey `json:"foreign_keys,omitempty"`
	RowSecurity      bool          `json:"row_security,omitempty"`
	ForceRowSecurity bool          `json:"force_row_security,omitempty"`
	Policies         []*Policy     `json:"policies,omitempty"`
	// Children lists the direct partitions or inheritance children. A query on the table reads
	// their rows too, matching columns by name, under this table's grants and policies alone.
	Children []TableID `json:"children,omitempty"`
	// Partitioned is set if the table has no rows of its own.
	Partitioned bool `json:"partitioned,omitempty"`
	// Bound is set on a partition, if nodes can compare its values as the database does.
	Bound *Bound `json:"bound,omitempty"`
	// Unsupported, if set, says why queries on the table are refused.
	Unsupported string `json:"unsupported,omitempty"`
	// Publication changes whenever PostgreSQL may have left some of the table's changes out of the log.
	// It is empty for as long as it does.
	Publication string `json:"publication,omitempty"`
	// Copying is not zero while the table is being copied again. It then holds only some of its rows,
	// and no query may read it. Each migration that voids the rows gives it another number.
	Copying int64 `json:"copying,omitempty"`
	// CopyFailure is the SQLSTATE with which the database keeps refusing that copy. Queries then fail and do not wait.
	CopyFailure string `json:"copy_failure,omitempty"`
	// CopyProgress is set while that copy goes range by range, so that any reader can carry it on.
	CopyProgress *CopyProgress `json:"copy_progress,omitempty"`
	// Drifted lists the generated columns whose stored values the last copy did not find to be what their
	// expressions give. Queries that read them are refused. It is empty while the table is being copied.
	Drifted []int `json:"drifted,omitempty"`
}

// Primary is a primary key that is not deferrable. It has no columns if there is none.
type Primary struct {
	Columns []int `json:"columns,omitempty"`
}

// PrimaryKey lists the columns that determine the others in a GROUP BY. Only Key is known to be unique.
func (t *Table) PrimaryKey() []int {
	if t.Primary != nil {
		return t.Primary.Columns
	}
	return t.Key
}

// Column is a column of a table.
type Column struct {
	Name    string     `json:"name"`
	Type    value.Type `json:"type"`
	Dropped bool       `json:"dropped,omitempty"`
	NotNull bool       `json:"not_null,omitempty"`
	// Collation is nil for the database's own.
	Collation *Collation `json:"collation,omitempty"`
	Default   string     `json:"default,omitempty"`
	Identity  string     `json:"identity,omitempty"` // "always" or "by default"
	// Generated is the expression of a generated column. The log carries NULL in its place, and
	// plans compute it.
	Generated string    `json:"generated,omitempty"`
	Bindings  *Bindings `json:"bindings,omitempty"`
	// Unsupported, if set, says why a generated column, or on the stand-in a default, cannot be computed.
	Unsupported string `json:"unsupported,omitempty"`
	// Missing is the text of the value in rows that are older than the column. Nil is NULL.
	Missing *string `json:"missing,omitempty"`
	Grants  []Grant `json:"grants,omitempty"`
	// Domain names the domain that Type is the base of, as DomainOf reads it.
	Domain string `json:"domain,omitempty"`
	// Unheld is set by the reader of the log if nodes hold none of its values, since nothing may read them or they are
	// left out. Queries that read it are refused. LeftOut is the pattern that has named this very column, if any.
	Unheld  bool   `json:"unheld,omitempty"`
	LeftOut string `json:"left_out,omitempty"`
	// Vacant is set by that reader on a new column which nothing may read, and in which each row has NULL or Missing. It becomes
	// Unheld with its first other value. Until then, nodes can serve it with no copy.
	Vacant bool `json:"vacant,omitempty"`
}

// Blank reports whether rows have NULL in a column that could have held values.
func (c *Column) Blank() bool { return c.Dropped || c.Unheld && c.Generated == "" }

// Index is a B-tree index over plain columns.
type Index struct {
	Name    string        `json:"name"`
	Columns []value.Order `json:"columns"`
	Unique  bool          `json:"unique,omitempty"`
	// Where is the predicate of a partial index.
	Where string `json:"where,omitempty"`
	// Primary marks the index of the primary key. Only the stand-in sets it.
	Primary bool `json:"primary,omitempty"`
	// Deferrable is set if a key may be duplicated until the statement ends. Only the stand-in sets it.
	Deferrable bool `json:"deferrable,omitempty"`
	// Origin and Included, the columns of INCLUDE, are set only by the stand-in.
	Origin   Origin `json:"origin,omitempty"`
	Included []int  `json:"included,omitempty"`
	// Unsupported, if set, says why the stand-in cannot enforce a unique index, and so refuses writes.
	Unsupported string `json:"unsupported,omitempty"`
}

// Check is a CHECK constraint.
type Check struct {
	Name     string    `json:"name"`
	Expr     string    `json:"expr"`
	Bindings *Bindings `json:"bindings,omitempty"`
	// NotValid is set if older rows may break it, and Validated if all were checked. Only the
	// stand-in sets them, and its releases up to 5b3f869 set neither.
	NotValid  bool `json:"not_valid,omitempty"`
	Validated bool `json:"validated,omitempty"`
	// Unsupported, if set, says why whatever must pass it is refused.
	Unsupported string `json:"unsupported,omitempty"`
}

// ForeignKey is a REFERENCES constraint. Its actions are named as in SQL, and empty is NO ACTION.
type ForeignKey struct {
	Name       string  `json:"name"`
	Columns    []int   `json:"columns"`
	Table      TableID `json:"table"`
	References []int   `json:"references"`
	OnDelete   string  `json:"on_delete,omitempty"`
	OnUpdate   string  `json:"on_update,omitempty"`
	// Deferred is set if the constraint is checked at commit.
	Deferred bool `json:"deferred,omitempty"`
	// NotValid is as in Check. MayBeNotValid marks a key from an earlier stand-in, which may have lost that.
	NotValid      bool `json:"not_valid,omitempty"`
	MayBeNotValid bool `json:"may_be_not_valid,omitempty"`
}

// Policy is a row security policy.
type Policy struct {
	Name        string    `json:"name"`
	Command     string    `json:"command"` // "ALL", "SELECT", "INSERT", "UPDATE" or "DELETE"
	Restrictive bool      `json:"restrictive,omitempty"`
	Roles       []string  `json:"roles"`
	Using       string    `json:"using,omitempty"`
	WithCheck   string    `json:"with_check,omitempty"`
	Bindings    *Bindings `json:"bindings,omitempty"`
	// Unsupported, if set, says why the statements that it applies to are refused.
	Unsupported string `json:"unsupported,omitempty"`
}

// View is a stored query.
type View struct {
	Object
	Columns         []*Column `json:"columns"`
	Query           string    `json:"query"`
	SecurityInvoker bool      `json:"security_invoker,omitempty"`
	SecurityBarrier bool      `json:"security_barrier,omitempty"`
	Bindings        *Bindings `json:"bindings,omitempty"`
	// Unsupported, if set, says why queries on the view are refused.
	Unsupported string `json:"unsupported,omitempty"`
}
