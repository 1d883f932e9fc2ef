package member

import "errors"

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

func innermost(err error) string {
	switch wrapper := err.(type) { //nolint:errorlint // It takes one layer at a time.
	case interface{ Timeout() bool }:
		if wrapper.Timeout() {
			return silentDatabase
		}
	case interface{ Unwrap() []error }:
		if all := wrapper.Unwrap(); len(all) > 0 {
			return innermost(all[0])
		}
	}
	if inner := errors.Unwrap(err); inner != nil {
		return innermost(inner)
	}
	return err.Error()
}
