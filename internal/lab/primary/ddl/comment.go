package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// comment keeps the one comment that anything reads: that on the schema fanlight, which maps
// settings to claims.
func (c *change) comment(stmt *pg.CommentStmt) (err error) {
	if stmt.Objtype != pg.ObjectType_OBJECT_SCHEMA || stmt.Object.GetString_().GetSval() != "fanlight" {
		return nil
	}
	if !c.role.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be owner of schema fanlight")
	}
	lines := strings.FieldsFunc(stmt.Comment, func(r rune) bool { return r == '\n' || r == '\r' })
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	if c.cat.SettingClaims, err = catalog.ParseSettingClaims(lines); err != nil {
		return sqlerr.New(sqlerr.InvalidParameterValue, "%v", err)
	}
	return nil
}
