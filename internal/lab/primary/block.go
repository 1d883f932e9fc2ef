package primary

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	activeTransaction   sqlerr.Code = "25001"
	readOnlyTransaction sqlerr.Code = "25006"
	noTransaction       sqlerr.Code = "25P01"
)

var errAborted = sqlerr.New("25P02", "current transaction is aborted, commands ignored until end of transaction block")

// block is where a session stands in a transaction. Its zero value is outside any.
type block struct {
	// open is set from the first statement on. Without BEGIN, the next Sync commits.
	open, explicit, failed bool
	isolation              string
	readOnly, queried      bool
	began                  value.Value
	// statementBegan is NULL unless the block is explicit.
	statementBegan value.Value
	// start is the settings that a rollback returns to.
	start      settings
	savepoints []savepoint
}

type savepoint struct {
	name     string
	mark     txn.Mark
	settings settings
	readOnly bool
}

// Status is the protocol's letter for where the session stands: idle, in a transaction, or in a failed one.
func (s *Session) Status() byte {
	switch {
	case s.block.failed:
		return 'E'
	case s.block.explicit:
		return 'T'
	default:
		return 'I'
	}
}

func (s *Session) open() {
	if !s.block.open {
		s.block = block{
			open: true, began: value.TimestampTZ(time.Now()), start: s.settings,
			isolation: s.settings.now["default_transaction_isolation"], readOnly: s.settings.now["default_transaction_read_only"] == "on",
		}
	}
}

// Sync commits what ran outside BEGIN and COMMIT.
func (s *Session) Sync() error {
	if !s.block.open || s.block.explicit {
		return nil
	}
	return s.commit()
}

// Fail must follow every error that the client is told of. It takes back the transaction, or what
// followed its last savepoint, so that its locks are free at once.
func (s *Session) Fail() {
	switch b := &s.block; {
	case !b.explicit:
		s.rollBack()
	case len(b.savepoints) > 0:
		s.tx.RollBack(b.savepoints[len(b.savepoints)-1].mark)
		b.failed = true
	default:
		s.tx.Abort()
		b.failed = true
	}
}

func (s *Session) commit() error {
	if err := s.tx.Commit(s.life); err != nil {
		if failure := context.Cause(s.db.storage.Context()); failure != nil {
			s.terminate(failure) // The commit may be on disk, so no error may say that it failed.
		}
		s.rollBack()
		return err
	}
	s.block = block{}
	s.restore(settings{now: s.settings.lasting, lasting: s.settings.lasting})
	return nil
}

func (s *Session) rollBack() {
	if s.tx.Abort(); s.block.open {
		s.restore(s.block.start)
	}
	s.block = block{}
}

func (s *Session) control(stmt *pg.TransactionStmt) (tag string, err error) {
	if stmt.Chain {
		return "", sqlerr.Unsupported("AND CHAIN")
	}
	switch stmt.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		if err := s.setModes(stmt.Options); err != nil {
			return "", err
		}
		s.block.explicit = true
		return "BEGIN", nil
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		if !s.block.failed {
			return "COMMIT", s.commit()
		}
		fallthrough
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		s.rollBack()
		return "ROLLBACK", nil
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return s.controlSavepoint(stmt)
	default:
		return "", sqlerr.Unsupported("two-phase commit")
	}
}

func (s *Session) controlSavepoint(stmt *pg.TransactionStmt) (tag string, err error) {
	b := &s.block
	if !b.explicit {
		return "", sqlerr.New(noTransaction, "savepoints can only be used in transaction blocks")
	}
	if stmt.Kind == pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT {
		b.savepoints = append(b.savepoints, savepoint{stmt.SavepointName, s.tx.Mark(), s.settings, b.readOnly})
		return "SAVEPOINT", nil
	}
	for i, point := range slices.Backward(b.savepoints) {
		switch {
		case point.name != stmt.SavepointName:
		case stmt.Kind == pg.TransactionStmtKind_TRANS_STMT_RELEASE:
			b.savepoints = b.savepoints[:i]
			return "RELEASE", nil
		default:
			s.tx.RollBack(point.mark)
			s.restore(point.settings)
			b.savepoints, b.failed, b.readOnly = b.savepoints[:i+1], false, point.readOnly
			return "ROLLBACK", nil
		}
	}
	return "", sqlerr.New("3B001", "savepoint %q does not exist", stmt.SavepointName)
}

// endsFailure reports whether a statement may run in a failed transaction.
func endsFailure(node *pg.Node) bool {
	switch node.GetTransactionStmt().GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return true
	default:
		return node == nil
	}
}

func (s *Session) setModes(modes []*pg.Node) (err error) {
	for _, node := range modes {
		err = cmp.Or(err, s.setMode(node.GetDefElem().Defname, ddl.OptionText(node.GetDefElem().Arg)))
	}
	return err
}

func (s *Session) setMode(name, text string) (err error) {
	switch name {
	case "transaction_isolation":
		if text, err = acceptIsolation(s, text); err != nil {
			return err
		}
		if text != s.block.isolation && (s.block.queried || s.tx.Fixed()) {
			return sqlerr.New(activeTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
		}
		s.block.isolation = text
	case "transaction_read_only":
		if text, err = acceptBool(s, text); err != nil {
			return err
		}
		if text == "off" && s.block.readOnly && s.block.queried {
			return sqlerr.New(activeTransaction, "transaction read-write mode must be set before any query")
		}
		s.block.readOnly = text == "on"
	}
	return err
}

func (s *Session) readsOneSnapshot() bool {
	return s.block.isolation == "repeatable read" || s.block.isolation == "serializable"
}

// mayWrite refuses a write where the transaction cannot have one.
func (s *Session) mayWrite() error {
	switch {
	case s.block.readOnly:
		return sqlerr.New(readOnlyTransaction, "cannot write in a read-only transaction")
	case s.settings.now[asOfSetting] != "":
		return sqlerr.New(readOnlyTransaction, "cannot write while %s is set", asOfSetting)
	case s.block.isolation == "serializable":
		return sqlerr.Unsupported("writing under SERIALIZABLE, on the stand-in,")
	}
	return nil
}

// SnapshotName is the name under which SET TRANSACTION SNAPSHOT finds the tables at a position,
// for as long as they are pinned or within the history.
func SnapshotName(position lsn.Position) string {
	return strings.Replace(position.String(), "/", "-", 1)
}

func (s *Session) importSnapshot(name string) error {
	if !s.readsOneSnapshot() || s.tx.Fixed() || s.tx.Mark() != (txn.Mark{}) {
		return sqlerr.New(activeTransaction, "SET TRANSACTION SNAPSHOT must come first in a REPEATABLE READ transaction")
	}
	pin, err := s.pinPast(strings.Replace(name, "-", "/", 1))
	if err == nil {
		s.tx.Fix(pin)
	}
	return err
}

// pinPast is only for those who may read the log, since the past has grants that are now revoked.
func (s *Session) pinPast(text string) (*store.Pin, error) {
	if !readsEverything(s.db.storage.Catalog().Role(s.client.User)) {
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "only a superuser or a replication role may read the past")
	}
	position, err := lsn.Parse(text)
	if err != nil {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "%v", err)
	}
	pin, err := s.db.storage.Pin(position)
	if err != nil {
		return nil, sqlerr.New("72000", "cannot read as of %s: the stand-in holds %s to %s", position, s.db.Store().Oldest(), s.db.Store().Head())
	}
	return pin, nil
}

// enter opens the transaction, and picks the snapshot that a statement is planned and run in.
func (s *Session) enter() (leave func(), err error) {
	s.open()
	if err := s.checkSearchPath(); err != nil {
		return nil, err
	}
	s.block.queried = true
	if asOf := s.settings.now[asOfSetting]; asOf != "" {
		pin, err := s.pinPast(asOf)
		if err != nil {
			return nil, err
		}
		return s.tx.Visit(pin), nil
	}
	if s.readsOneSnapshot() && !s.tx.Fixed() {
		s.tx.FixNow(!s.block.readOnly)
	}
	return func() {}, nil
}
