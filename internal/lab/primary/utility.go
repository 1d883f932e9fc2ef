package primary

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// utility runs a statement that has no plan. As in PostgreSQL, each takes a snapshot unless it is named here.
func (s *Session) utility(st *Statement) (result Result, err error) {
	switch n := st.node.GetNode().(type) {
	case nil:
	case *pg.Node_TransactionStmt:
		result.Tag, err = s.control(n.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		result.Tag, err = s.setStatement(n.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		text, ok := s.Setting(n.VariableShowStmt.Name)
		if !ok {
			return result, unknownSetting(n.VariableShowStmt.Name)
		}
		result = Result{txn.Result{Count: 1, Columns: st.Columns, Rows: []value.Row{value.NewRow(value.Text(text))}, Output: []int{0}}, "SHOW"}
	case *pg.Node_DiscardStmt:
		result.Tag, err = strings.Replace(n.DiscardStmt.Target.String(), "_", " ", 1), s.discard(n.DiscardStmt.Target)
	case *pg.Node_CheckPointStmt:
		if result.Tag, err = "CHECKPOINT", s.mustBeSuperuser("execute CHECKPOINT"); err == nil {
			err = s.db.storage.Checkpoint()
		}
	default:
		result.Tag, err = s.utilityInSnapshot(st.node)
	}
	return result, err
}

func (s *Session) utilityInSnapshot(node *pg.Node) (tag string, err error) {
	leave, err := s.enter()
	if err != nil {
		return "", err
	}
	defer leave()
	switch n := node.Node.(type) {
	case *pg.Node_DeallocateStmt:
		return s.deallocate(n.DeallocateStmt)
	case *pg.Node_VacuumStmt:
		return s.vacuum(n.VacuumStmt)
	}
	if err := s.mayWrite(); err != nil {
		return "", err
	}
	if node.GetTruncateStmt() != nil {
		return "TRUNCATE TABLE", s.tx.Truncate(s.running, s.role(), node)
	}
	return s.tx.Define(s.running, s.role(), node)
}

func (s *Session) discard(target pg.DiscardMode) error {
	if target != pg.DiscardMode_DISCARD_ALL {
		leave, err := s.enter()
		if err != nil {
			return err
		}
		if leave(); target == pg.DiscardMode_DISCARD_SEQUENCES {
			clear(s.currval)
		}
		return nil
	}
	if s.block.explicit {
		return sqlerr.New(activeTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	clear(s.prepared)
	clear(s.currval)
	s.restore(settings{s.defaults, s.defaults})
	return nil
}

// vacuum has nothing to clean or to measure.
func (s *Session) vacuum(stmt *pg.VacuumStmt) (tag string, err error) {
	tag = "ANALYZE"
	if stmt.IsVacuumcmd {
		tag = "VACUUM"
	}
	if stmt.IsVacuumcmd && s.block.explicit {
		return "", sqlerr.New(activeTransaction, "VACUUM cannot run inside a transaction block")
	}
	for _, node := range stmt.Rels {
		named := node.GetVacuumRelation()
		if err := ddl.MustExist(s.tx.NewestCatalog(), named.Relation, named.VaCols); err != nil {
			return "", err
		}
	}
	return tag, nil
}

func (s *Session) deallocate(stmt *pg.DeallocateStmt) (tag string, err error) {
	if stmt.Isall {
		clear(s.prepared)
		return "DEALLOCATE ALL", nil
	}
	_, err = s.Prepared(stmt.Name)
	s.Deallocate(stmt.Name)
	return "DEALLOCATE", err
}
