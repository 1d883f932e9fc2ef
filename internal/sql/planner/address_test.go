package planner_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// drawAddress has many groups of zeros, which PostgreSQL prints in ways of its own.
func drawAddress(random *rand.Rand) string {
	var b [16]byte
	for i := random.IntN(8); i < 8; i++ {
		group := []uint16{0, 0, 1, 0xffff, uint16(random.Uint32())}[random.IntN(5)]
		b[2*i], b[2*i+1] = byte(group>>8), byte(group)
	}
	address := netip.AddrFrom16(b)
	if random.IntN(4) == 0 {
		address = netip.AddrFrom4([4]byte(b[12:]))
	}
	text := []string{address.String(), strings.ToUpper(address.StringExpanded())}[random.IntN(2)]
	return text + []string{"", fmt.Sprint("/", address.BitLen()), fmt.Sprint("/", random.IntN(address.BitLen()+2))}[random.IntN(3)]
}

func TestAnAddressIsReadAsPostgreSQLReadsIt(t *testing.T) {
	db, server, random := sqltest.Open(t), pgtest.Connect(t, pgtest.Start(t).URL()), rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		text, typ := drawAddress(random), []string{"inet", "cidr"}[random.IntN(2)]
		var want string
		invalid := server.QueryRow(t.Context(), "SELECT concat('"+text+"'::"+typ+")").Scan(&want)
		for sql, params := range map[string][]*string{"SELECT $1::" + typ: {&text}, "SELECT '" + text + "'::" + typ: nil} {
			if rows, err := db.Query("postgres", "{}", sql, params...); (err == nil) != (invalid == nil) || err == nil && *rows[0][0] != want {
				t.Fatalf("%s of %s gives %v, and PostgreSQL %q (%v)", sql, text, err, want, invalid)
			}
		}
	}
}

func TestAPrintedAddressOrBitStringFindsItsRow(t *testing.T) {
	db := sqltest.Open(t)
	rows, err := db.Query("postgres", "{}", "SELECT B'1010'::bit(4) = '1010', B'1010' = '101' FROM (SELECT '203.0.113.7/32'::cidr) rules (net) WHERE net = $1", new("203.0.113.7/32"))
	if testkit.Check(t, err); len(rows) != 1 || *rows[0][0]+*rows[0][1] != "tf" {
		t.Errorf("got %d rows, or other values", len(rows))
	}
}
