package ddl

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// comment keeps the one comment that anything reads: that on the schema fanlight, whose lines map
// settings to claims or declare them fixed.
func (c *change) comment(stmt *pg.CommentStmt) error {
	if stmt.Objtype != pg.ObjectType_OBJECT_SCHEMA || stmt.Object.GetString_().GetSval() != "fanlight" {
		return nil
	}
	if !c.role.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be owner of schema fanlight")
	}
	var mappings, fixed []string
	for line := range strings.FieldsFuncSeq(stmt.Comment, func(r rune) bool { return r == '\n' || r == '\r' }) {
		line = strings.TrimSpace(line)
		if name, isFixed := strings.CutPrefix(line, catalog.FixedPrefix); isFixed {
			fixed = append(fixed, name)
		} else if line != "" {
			mappings = append(mappings, line)
		}
	}
	var claimsErr, fixedErr error
	c.cat.SettingClaims, claimsErr = catalog.ParseSettingClaims(mappings)
	c.cat.FixedSettings, fixedErr = catalog.ParseFixedSettings(fixed)
	if err := cmp.Or(claimsErr, fixedErr, catalog.CheckSettings(c.cat.SettingClaims, c.cat.FixedSettings)); err != nil {
		return sqlerr.New(sqlerr.InvalidParameterValue, "%v", err)
	}
	return nil
}
