package primary

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestAUniqueConstraintsIndexCannotBeDropped(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE handles (name text UNIQUE)", "")
	session, err := db.Connect(Client{User: Superuser})
	if err != nil {
		t.Fatal(err)
	}
	defer session.Close()
	var wrong error
	if _, err := session.Exec("DROP INDEX handles_name_key"); err == nil {
		wrong = errors.New("the index was dropped, where PostgreSQL gives 2BP01")
	} else if sqlerr.From(err).Code != "2BP01" {
		t.Fatal(err)
	}
	testkit.KnownBug(t, "standin-constraint-index", wrong)
}
