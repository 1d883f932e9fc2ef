// Package ddl turns a schema statement and a catalog into the next catalog, and says what must
// happen to the rows. It is pure: it reads no row and changes none of its arguments.
package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Result is the effect of one statement.
type Result struct {
	// Tag is the command tag, such as "CREATE TABLE".
	Tag string
	// Steps apply in order. There is at least one, and the last has the final catalog.
	Steps []Step
	// Fill, if set, is an INSERT that the role runs after the steps.
	Fill string
	// Continued gives, for some sequences' new counters, the old counter whose value each starts with.
	Continued map[catalog.TableID]catalog.TableID
	// Passwords holds the new password of each role that got one, or "" if it lost it.
	Passwords map[string]string
}

// Step is one change of the catalog.
type Step struct {
	Catalog *catalog.Catalog
	// Table, if not zero, has rows that must be checked against its columns in Catalog.
	Table catalog.TableID
	// Constraints names those of its constraints and indexes that must be checked too.
	Constraints []string
	// Rewrite, if set, replaces columns in each row of Table first.
	Rewrite []Computed
	// SameValues is set if no value and no domain is new, so that the domains need no check.
	SameValues bool
}

// Computed is a column that is computed afresh.
type Computed struct {
	Column int
	// Expr reads a row as it was before the step.
	Expr string
}

// Catalog is the catalog after the statement.
func (r *Result) Catalog() *catalog.Catalog { return r.Steps[len(r.Steps)-1].Catalog }

// change is a statement in progress. cat is its private copy.
type change struct {
	Result
	before, cat *catalog.Catalog
	role        *catalog.Role
	// unproven names the constraints that were added since the last Step.
	unproven []string
}

// Apply runs a statement as role.
func Apply(cat *catalog.Catalog, role string, stmt *pg.Node) (*Result, error) {
	c := &change{before: cat, cat: cat.Clone()}
	c.Passwords, c.Continued = map[string]string{}, map[catalog.TableID]catalog.TableID{}
	var err error
	if c.role, err = c.findRole(role); err != nil {
		return nil, err
	}
	if err := c.run(proto.CloneOf(stmt)); err != nil {
		return nil, err
	}
	if stmt.GetCreateFunctionStmt() != nil || stmt.GetAlterFunctionStmt() != nil || stmt.GetDropStmt() != nil || stmt.GetRenameStmt().GetRenameType() == pg.ObjectType_OBJECT_FUNCTION {
		if err := c.keepGenerated(); err != nil {
			return nil, err
		}
	}
	c.followResultRows()
	c.Steps = append(c.Steps, Step{Catalog: c.cat})
	return &c.Result, nil
}

// publish ends a Step that leaves the rows alone. One precedes each Rewrite, whose expression may
// use a column or a sequence that the same statement made.
func (c *change) publish() { c.Steps = append(c.Steps, Step{Catalog: c.cat.Clone()}) }

// step ends a Step at the present state of the catalog.
func (c *change) step(t *catalog.Table, rewrite []Computed) {
	c.Steps = append(c.Steps, Step{Catalog: c.cat.Clone(), Table: t.ID, Constraints: c.unproven, Rewrite: rewrite})
	c.unproven = nil
}

// prove is a step that only adds constraints.
func (c *change) prove(t *catalog.Table) {
	c.step(t, nil)
	c.Steps[len(c.Steps)-1].SameValues = true
}

func (c *change) run(stmt *pg.Node) (err error) {
	switch s := stmt.Node.(type) {
	case *pg.Node_CreateStmt:
		c.Tag, err = "CREATE TABLE", c.createTable(s.CreateStmt)
	case *pg.Node_CreateTableAsStmt:
		c.Tag, err = "CREATE TABLE AS", c.createTableAs(s.CreateTableAsStmt)
	case *pg.Node_AlterTableStmt:
		c.Tag, err = "ALTER "+objectWord(s.AlterTableStmt.Objtype), c.alterRelation(s.AlterTableStmt)
	case *pg.Node_IndexStmt:
		c.Tag, err = "CREATE INDEX", c.createIndex(s.IndexStmt)
	case *pg.Node_CreatePolicyStmt:
		c.Tag, err = "CREATE POLICY", c.createPolicy(s.CreatePolicyStmt)
	case *pg.Node_AlterPolicyStmt:
		c.Tag, err = "ALTER POLICY", c.alterPolicy(s.AlterPolicyStmt)
	case *pg.Node_CreateFunctionStmt:
		c.Tag, err = "CREATE FUNCTION", c.createFunction(s.CreateFunctionStmt)
	case *pg.Node_AlterFunctionStmt:
		c.Tag, err = "ALTER FUNCTION", c.alterFunction(s.AlterFunctionStmt)
	case *pg.Node_ViewStmt:
		c.Tag, err = "CREATE VIEW", c.createView(s.ViewStmt)
	case *pg.Node_CreateSchemaStmt:
		c.Tag, err = "CREATE SCHEMA", c.createSchema(s.CreateSchemaStmt)
	case *pg.Node_CreateExtensionStmt:
		c.Tag, err = "CREATE EXTENSION", createExtension(s.CreateExtensionStmt)
	case *pg.Node_CreateEnumStmt:
		c.Tag, err = "CREATE TYPE", c.createEnum(s.CreateEnumStmt)
	case *pg.Node_AlterEnumStmt:
		c.Tag, err = "ALTER TYPE", c.alterEnum(s.AlterEnumStmt)
	case *pg.Node_CreateDomainStmt:
		c.Tag, err = "CREATE DOMAIN", c.createDomain(s.CreateDomainStmt)
	case *pg.Node_AlterDomainStmt:
		c.Tag, err = "ALTER DOMAIN", c.alterDomain(s.AlterDomainStmt)
	case *pg.Node_CreateSeqStmt:
		c.Tag, err = "CREATE SEQUENCE", c.createSequence(s.CreateSeqStmt)
	case *pg.Node_AlterSeqStmt:
		c.Tag, err = "ALTER SEQUENCE", c.alterSequence(s.AlterSeqStmt)
	case *pg.Node_CreateRoleStmt:
		c.Tag, err = "CREATE ROLE", c.createRole(s.CreateRoleStmt)
	case *pg.Node_AlterRoleStmt:
		c.Tag, err = "ALTER ROLE", c.alterRole(s.AlterRoleStmt)
	case *pg.Node_DropRoleStmt:
		c.Tag, err = "DROP ROLE", c.dropRoles(s.DropRoleStmt)
	case *pg.Node_GrantStmt:
		c.Tag, err = grantWord(s.GrantStmt.IsGrant), c.grant(s.GrantStmt)
	case *pg.Node_GrantRoleStmt:
		c.Tag, err = grantWord(s.GrantRoleStmt.IsGrant)+" ROLE", c.grantRoles(s.GrantRoleStmt)
	case *pg.Node_AlterDefaultPrivilegesStmt:
		c.Tag, err = "ALTER DEFAULT PRIVILEGES", c.alterDefaultGrants(s.AlterDefaultPrivilegesStmt)
	case *pg.Node_AlterOwnerStmt:
		c.Tag, err = "ALTER "+objectWord(s.AlterOwnerStmt.ObjectType), c.alterOwner(s.AlterOwnerStmt)
	case *pg.Node_RenameStmt:
		c.Tag, err = renameTag(s.RenameStmt.RenameType), c.rename(s.RenameStmt)
	case *pg.Node_DropStmt:
		c.Tag, err = "DROP "+objectWord(s.DropStmt.RemoveType), c.drop(s.DropStmt)
	case *pg.Node_TruncateStmt:
		c.Tag, err = "TRUNCATE TABLE", c.restartIdentities(s.TruncateStmt)
	case *pg.Node_CommentStmt:
		c.Tag, err = "COMMENT", c.comment(s.CommentStmt)
	default:
		err = sqlerr.Unsupported("%s, on the stand-in,", statementName(stmt))
	}
	return err
}
