package primary

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// function is a built-in function that needs a session. All are volatile.
type function struct {
	name   string
	args   []value.Type
	result value.Type
	eval   func(s *Session, args []value.Value) (value.Value, error)
}

var (
	text    = value.Of(value.BaseText)
	boolean = value.Of(value.BaseBool)
	integer = value.Of(value.BaseInt4)
	bigint  = value.Of(value.BaseInt8)
)

var functions = []function{
	{"nextval", []value.Type{text}, bigint, (*Session).nextval},
	{"currval", []value.Type{text}, bigint, (*Session).currentValue},
	{"setval", []value.Type{text, bigint}, bigint, (*Session).setval},
	{"setval", []value.Type{text, bigint, boolean}, bigint, (*Session).setval},
	{"pg_get_serial_sequence", []value.Type{text, text}, text, (*Session).serialSequence},
	{"set_config", []value.Type{text, text, boolean}, text, (*Session).setConfig},
	{plan.PresentSetting, []value.Type{text, boolean}, text, (*Session).presentSetting},
	{plan.RelationName, []value.Type{text}, text, (*Session).relationName},
	{plan.RelationOID, []value.Type{text}, bigint, (*Session).relationOID},
	{"pg_current_wal_lsn", nil, ddl.PositionType, (*Session).walPosition},
	{"pg_current_wal_insert_lsn", nil, ddl.PositionType, (*Session).walPosition},
	{"pg_current_wal_flush_lsn", nil, ddl.PositionType, (*Session).walPosition},
	{"pg_logical_emit_message", []value.Type{boolean, text, text}, ddl.PositionType, (*Session).emitMessage},
	{"pg_wal_lsn_diff", []value.Type{ddl.PositionType, ddl.PositionType}, value.Of(value.BaseNumeric), positionDifference},
	{"pg_drop_replication_slot", []value.Type{text}, text, (*Session).dropSlot},
	{"pg_terminate_backend", []value.Type{integer}, boolean, signal((*Session).Terminate)},
	{"pg_cancel_backend", []value.Type{integer}, boolean, signal((*Session).Cancel)},
	{"pg_sleep", []value.Type{value.Of(value.BaseFloat8)}, text, (*Session).sleep},
	{"pg_backend_pid", nil, integer, func(s *Session, _ []value.Value) (value.Value, error) { return value.Int(int64(s.PID)), nil }},
	{"clock_timestamp", nil, value.Of(value.BaseTimestampTZ), func(*Session, []value.Value) (value.Value, error) { return value.TimestampTZ(time.Now()), nil }},
	{"version", nil, text, constant("PostgreSQL " + serverVersion)},
	{"current_database", nil, value.Of(value.BaseName), constant(Database)},
}

// Function implements txn.Host.
func (h host) Function(name string, args []value.Type) *builtin.Func {
	i := slices.IndexFunc(functions, func(f function) bool { return f.name == name && len(f.args) == len(args) })
	if i < 0 {
		return nil
	}
	f := functions[i]
	bound := &builtin.Func{Name: name, Args: f.args, Result: f.result, Volatile: true, Strict: name != "set_config"}
	bound.Eval = func(args []value.Value) (value.Value, error) { return f.eval(h.Session, args) }
	return bound
}

func constant(result string) func(*Session, []value.Value) (value.Value, error) {
	return func(*Session, []value.Value) (value.Value, error) { return value.Text(result), nil }
}

// setConfig resets the parameter if the value is NULL.
func (s *Session) setConfig(args []value.Value) (value.Value, error) {
	var to *string
	if !args[1].IsNull() {
		to = new(args[1].Str())
	}
	err := s.set(args[0].Str(), to, args[2].IsTrue())
	now, _ := s.Setting(args[0].Str())
	return value.Text(now), err
}

func (s *Session) presentSetting(args []value.Value) (value.Value, error) {
	switch now, ok := s.Setting(args[0].Str()); {
	case ok:
		return value.Text(now), nil
	case args[1].IsTrue():
		return value.Null, nil
	}
	return value.Null, unknownSetting(args[0].Str())
}

func (s *Session) relationName(args []value.Value) (value.Value, error) {
	class, err := ddl.FindClass(s.tx.NewestCatalog(), args[0].Str())
	if err != nil {
		return value.Null, err
	}
	name, err := class.Text()
	return value.Text(name), err
}

func (s *Session) relationOID(args []value.Value) (value.Value, error) {
	class, err := ddl.FindClass(s.tx.NewestCatalog(), args[0].Str())
	return value.Int(int64(class.OID)), err
}

func (s *Session) walPosition([]value.Value) (value.Value, error) {
	return value.Text(s.db.storage.Position().String()), nil
}

func (s *Session) emitMessage(args []value.Value) (value.Value, error) {
	if !args[0].IsTrue() {
		return value.Null, sqlerr.Unsupported("a logical message that is not transactional, on the stand-in,")
	}
	s.tx.Emit(pgoutput.Message{Prefix: strings.Clone(args[1].Str()), Content: strings.Clone(args[2].Str())})
	return s.walPosition(nil)
}

func positionDifference(_ *Session, args []value.Value) (value.Value, error) {
	a, aErr := lsn.Parse(args[0].Str())
	b, bErr := lsn.Parse(args[1].Str())
	if err := cmp.Or(aErr, bErr); err != nil {
		return value.Null, sqlerr.New(sqlerr.InvalidText, "%v", err)
	}
	return value.Numeric(int64(a-b), 0), nil
}

func (s *Session) dropSlot(args []value.Value) (value.Value, error) {
	if !readsEverything(s.tx.NewestCatalog().Role(s.role())) {
		return value.Null, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to use replication slots")
	}
	return value.Text(""), s.db.storage.Slots.Drop(args[0].Str(), s.PID)
}

// signal acts on another session of the same role. A superuser may act on any.
func signal(act func(*Session)) func(*Session, []value.Value) (value.Value, error) {
	return func(s *Session, args []value.Value) (value.Value, error) {
		other := s.db.Session(int32(args[0].Int()))
		if other == nil {
			return value.False, nil
		}
		if err := s.mustBeSuperuser("signal another role's session"); err != nil && other.client.User != s.role() {
			return value.Null, err
		}
		act(other)
		return value.True, nil
	}
}

func (s *Session) sleep(args []value.Value) (value.Value, error) {
	return value.Text(""), wait.Sleep(s.running, time.Duration(min(args[0].Float(), math.MaxInt32)*float64(time.Second)))
}
