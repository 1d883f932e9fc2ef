package source

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// longDocument is the length from which a document is not sent again while its version is the same.
	longDocument = 8 << 10
	// cachedFor is less than any restore takes, after which a version may stand for another document.
	cachedFor = time.Second
)

// controlCache has the row as the last statement left it, unless that failed.
type controlCache struct {
	last atomic.Pointer[cachedControl]
}

type cachedControl struct {
	Control
	at time.Time
}

// query runs a statement that gives the row's controlColumns.
func (cache *controlCache) query(ctx context.Context, conn *pgx.Conn, sql string, args []any) (c Control, err error) {
	last := cache.last.Swap(nil)
	if last != nil && len(last.Document) >= longDocument && time.Since(last.at) < cachedFor {
		sql = strings.Replace(sql, controlColumns, fmt.Sprintf("version, term, beat, CASE WHEN version <> $%d THEN document END", len(args)+1), 1)
		args = append(slices.Clip(args), last.Version)
	}
	var document *string
	if err := conn.QueryRow(ctx, sql, args...).Scan(&c.Version, &c.Beat.Term, &c.Beat.Number, &document); err != nil {
		return Control{}, err
	}
	if document == nil && last != nil {
		document = &last.Document
	}
	if document != nil {
		c.Document = *document
	}
	cache.last.Store(&cachedControl{c, time.Now()})
	return c, nil
}
