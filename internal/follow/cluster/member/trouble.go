package member

import (
	"errors"
	"strings"
)

const silentDatabase = "it does not answer"

// databaseTrouble is View's. It is only the innermost error, since the driver wraps each in its own words.
func (m *Member) databaseTrouble() string {
	s := &m.candidacy
	if s.failures < 2 || m.awake-s.failedAt > 2*reportAfter {
		if s.call != nil && m.awake-s.call.askedAt > 2*slowCall || s.hangs > 0 && m.awake-s.failedAt <= 2*reportAfter {
			return silentDatabase
		}
		return ""
	}
	return innermost(s.failure)
}

// refusal says why the database refuses this node, if it does. A Read succeeds before each Seize, so that is looked at apart.
func (m *Member) refusal() string {
	s := &m.candidacy
	if s.refusal == nil || !s.refused && (!s.seizeFailed || !m.orphan()) {
		return ""
	}
	return strings.Join(strings.Fields(s.refusal.Error()), " ")
}

// mostTelling chooses among the driver's attempts. The first is with TLS, which the server need not have.
func mostTelling(attempts []error) error {
	type serverError interface {
		error
		SQLState() string
	}
	for _, err := range attempts {
		if _, ok := errors.AsType[serverError](err); ok {
			return err
		}
	}
	return attempts[len(attempts)-1]
}

func innermost(err error) string {
	switch wrapper := err.(type) { //nolint:errorlint // It takes one layer at a time.
	case interface{ Timeout() bool }:
		if wrapper.Timeout() {
			return silentDatabase
		}
	case interface{ Unwrap() []error }:
		if all := wrapper.Unwrap(); len(all) > 0 {
			return innermost(mostTelling(all))
		}
	}
	if inner := errors.Unwrap(err); inner != nil {
		return innermost(inner)
	}
	return err.Error()
}
