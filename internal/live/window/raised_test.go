package window

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestARaisedCodeIsNoRefusal(t *testing.T) {
	db := sqltest.Open(t, `CREATE FUNCTION over_quota(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE insufficient_resources; END $$`)
	for _, sql := range []string{"SELECT over_quota(1)", "SELECT over_quota(n) FROM generate_series(1, 2) n"} {
		if _, err := db.Query("authenticated", "{}", sql); err == nil || sqlerr.From(err).Code != sqlerr.InsufficientResources || IsRefusal(err) {
			t.Errorf("%s: got %v, which is a refusal: %v", sql, err, IsRefusal(err))
		}
	}
}
