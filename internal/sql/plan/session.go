package plan

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// ClaimsSetting is the setting that holds a user's claims as JSON.
const ClaimsSetting = "request.jwt.claims"

// StatementTimeSetting is where the Session of a Write may give the time at which its statement began.
const StatementTimeSetting = "statement_timestamp"

// Param reads a parameter of the statement, counted from 0.
type Param struct{ Index int }

// Setting is current_setting(Name, Optional).
type Setting struct{ Name, Optional Expr }

// Now is now().
type Now struct{}

// Eval implements Expr.
func (e *Param) Eval(env *Env) (value.Value, error) { return env.Session.Param(e.Index), nil }

// Eval implements Expr.
func (e *Setting) Eval(env *Env) (value.Value, error) {
	name, err := e.Name.Eval(env)
	if err != nil || name.IsNull() {
		return value.Null, err
	}
	optional, err := e.Optional.Eval(env)
	if err != nil || optional.IsNull() {
		return value.Null, err
	}
	if text, ok := env.Session.Setting(name.Str()); ok {
		return value.Text(text), nil
	}
	if optional.IsTrue() {
		return value.Null, nil
	}
	return value.Null, sqlerr.New(sqlerr.UndefinedObject, "unrecognized configuration parameter %q", name.Str())
}

// Eval implements Expr.
func (*Now) Eval(env *Env) (value.Value, error) { return env.Session.Now(), nil }

// These bound a subscriber's arguments, which read no table.
const (
	maxBindTime  = 200 * time.Millisecond
	maxBindBytes = 4 * value.MaxBytes
)

// Bind parses a subscriber's parameters, where nil is NULL, and computes the arguments of Root.
// It calls pause, unless that is nil, now and then during long work.
func (q *Query) Bind(params []*string, role, claims string, pause func()) ([]value.Value, error) {
	env := &Env{Meter: Meter{MaxTime: maxBindTime, MaxBytes: maxBindBytes, Pause: pause}}
	var err error
	if env.Session, err = q.subscriber(params, role, claims, value.Null, &env.Meter); err != nil {
		return nil, err
	}
	return q.arguments(env)
}

// Subscriber parses a subscriber's parameters into a Session in which now() is now.
func (q *Query) Subscriber(params []*string, role, claims string, now value.Value) (Session, error) {
	return q.subscriber(params, role, claims, now, &Meter{MaxBytes: maxBindBytes})
}

// subscriber counts each parameter as it is parsed, since a short text can make a large value.
func (q *Query) subscriber(params []*string, role, claims string, now value.Value, meter *Meter) (Session, error) {
	if len(params) != len(q.Params) {
		return nil, sqlerr.New(sqlerr.ProtocolViolation, "the query takes %d parameters, and %d were given", len(q.Params), len(params))
	}
	user := &subscriber{params: make([]value.Value, len(params)), role: role, claims: claims, now: now}
	for i, text := range params {
		if text == nil {
			continue
		}
		var err error
		if user.params[i], err = q.ParamStyle.ParseParameter(q.Params[i], *text); err != nil {
			return nil, err
		}
		if err = meter.hold(user.params[i].Size()); err != nil {
			return nil, err
		}
	}
	return user, nil
}

// Arguments computes the arguments of Root for a session.
func (q *Query) Arguments(session Session) ([]value.Value, error) {
	return q.arguments(&Env{Session: session})
}

func (q *Query) arguments(env *Env) ([]value.Value, error) {
	if _, err := env.AppendValues(nil, q.Checks); err != nil {
		return nil, err
	}
	args := env.AppendArgs(make([]value.Value, 0, len(q.Args)), q.Args)
	return args, env.Meter.Err()
}

// Widen gives the arguments of one of a query's plans, from those of the query.
func (q *Query) Widen(args []value.Value) []value.Value {
	if len(q.MoreArgs) == 0 {
		return args
	}
	env := Env{Args: args, Meter: Meter{MaxTime: maxBindTime, MaxBytes: maxBindBytes}}
	return env.AppendArgs(slices.Clip(args), q.MoreArgs)
}

// subscriber is the Session of a live query.
type subscriber struct {
	params       []value.Value
	role, claims string
	now          value.Value
}

func (s *subscriber) Param(index int) value.Value { return s.params[index] }

func (s *subscriber) Setting(name string) (string, bool) {
	switch name {
	case ClaimsSetting:
		return s.claims, true
	case "role":
		return s.role, true
	default:
		return "", false
	}
}

func (s *subscriber) Now() value.Value { return s.now }
