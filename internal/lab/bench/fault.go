package bench

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"github.com/fanlight/fanlight/internal/base/textfile"
)

// The actions on the database.
const (
	migrate    = "migrate"
	reload     = "reload"
	restart    = "restart"
	switchover = "switchover"
	failover   = "failover"
)

// Fault is a failure that a run causes in one of the nodes that it started, or an event in its database.
type Fault struct {
	text string
	// A node's action is kill, pause or stop, and whom is then reader, follower or a node's name.
	action, whom string
	// sql is a migration's.
	sql string
	// at counts from the start of the measurement. A node comes back after lasts, unless that is zero. The database always does.
	at, lasts time.Duration
}

var faultSyntax = regexp.MustCompile(`^(?:(kill|pause|stop):(reader|follower|node\d+)|(migrate):(.+)|(reload|restart|switchover|failover))@([^+@]+)(?:\+(.+))?$`)

// UnmarshalText reads EVENT@TIME or EVENT@TIME+LENGTH.
func (f *Fault) UnmarshalText(text []byte) (err error) {
	parts := faultSyntax.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("%q is no fault: want kill, pause or stop with :reader, :follower or :node1, or else migrate:FILE, reload, restart, "+
			"switchover or failover, and then a time, as in kill:reader@10s or restart@10s+5s", text)
	}
	*f = Fault{text: parts[0], action: cmp.Or(parts[1], parts[3], parts[5]), whom: parts[2]}
	f.at, err = time.ParseDuration(parts[6])
	if err == nil && parts[7] != "" {
		f.lasts, err = time.ParseDuration(parts[7])
	}
	switch {
	case err != nil:
	case f.at < 0 || f.lasts < 0:
		err = fmt.Errorf("%q has a negative time", text)
	case f.lasts > 0 && (f.action == migrate || f.action == reload):
		err = fmt.Errorf("%q has a length, which %s does not take", text, f.action)
	case f.action == reload:
		f.sql = reloadSQL
	case f.action == migrate:
		f.sql, err = readText(parts[4])
	}
	return err
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(textfile.NewReader(file))
	return string(text), err
}

const reloadSQL = "SELECT pg_reload_conf()"

// End is the time of the fault's last action.
func (f Fault) End() time.Duration { return f.at + f.lasts }

// Promotes reports whether the fault needs a standby.
func (f Fault) Promotes() bool { return f.action == switchover || f.action == failover }

// StopsPostgres reports whether the fault needs a PostgreSQL of the run's own.
func (f Fault) StopsPostgres() bool { return f.action == restart || f.Promotes() }

// NeedsPostgres reports whether the stand-in cannot have the fault.
func (f Fault) NeedsPostgres() bool { return f.action == reload || f.StopsPostgres() }

const theDatabase = "the database"

// FaultFigures describes a Fault as it happened.
type FaultFigures struct {
	Fault string `json:"fault"`
	// Node is its URL, or theDatabase.
	Node string  `json:"node"`
	AtS  float64 `json:"at_s"`
	// TookS is how long the database took over its part.
	TookS float64 `json:"took_s,omitempty"`
	// ReadyS runs from the node's return until it is ready, or from the end of the database's part until each
	// healthy node serves what came after. It is nil if that did not happen within the measurement.
	ReadyS *float64 `json:"ready_s"`
}
