package bind

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestConsumedFieldsAreRead(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	var source string
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		source += strings.ToLower(string(text))
	}
	for kind, fields := range consumed {
		all := pg.File_pg_query_proto.Messages().ByName(kind).Fields()
		for field := range strings.FieldsSeq(fields) {
			word := strings.ReplaceAll(field, "_", "")
			if all.ByName(protoreflect.Name(field)) == nil {
				t.Errorf("%s has no field %s", kind, field)
			} else if !strings.Contains(source, ".get"+word+"(") && !strings.Contains(source, strings.ToLower(string(kind))+"_"+word) {
				t.Errorf("nothing reads %s of %s", field, kind)
			}
		}
	}
}

func TestOtherFieldsAreRefused(t *testing.T) {
	tree, err := pg.Parse("SELECT 1 FROM t WHERE EXISTS (SELECT a IS NULL)")
	if err != nil {
		t.Fatal(err)
	}
	vet := func() error {
		_, err := logical.Catch(func() *pg.ParseResult { return vetted(tree) })
		return err
	}
	if err := vet(); err != nil {
		t.Fatal(err)
	}
	inner := tree.GetStmts()[0].GetStmt().GetSelectStmt().GetWhereClause().GetSubLink().GetSubselect().GetSelectStmt()
	inner.GetTargetList()[0].GetResTarget().GetVal().GetNullTest().Argisrow = true
	if err := vet(); err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported || !strings.Contains(err.Error(), "ARGISROW") {
		t.Errorf("got %v, want a refusal that names the field", err)
	}
}
