package source

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A first copy is over twice as quick as one beside the stream. But meanwhile nothing is served, nobody reads the slot, and
// a failure loses all. So it takes only the tables that are soon done. See journal/first-copy.md.

// copyLimits has sizes in the database. Only tests change them.
type copyLimits struct {
	// A first copy takes all tables if they have at most allBytes together, and otherwise the smallest, up to firstBytes.
	allBytes, firstBytes int64
	// rangeBytes is the least that a range of a large table has.
	rangeBytes int64
}

var defaultCopyLimits = copyLimits{allBytes: 4 << 30, firstBytes: 256 << 20, rangeBytes: 64 << 20}

const (
	// The reads end once the slot keeps one part in pressureShare of its cap. The rest is for sorting and saving what they have brought.
	pressureShare = 4
	pressurePoll  = 100 * time.Millisecond
)

var errPressed = errors.New("the slot must be read before it reaches max_slot_wal_keep_size")

// hurries reports whether the copy leaves large tables to the stream. The stand-in's stream copies none, and an audit needs all.
func (c *copier) hurries() bool { return c.published != nil && !c.source.config.Private }

// guessSizes locks no table. Its figures are those of the last vacuum or ANALYZE.
const guessSizes = `SELECT c.oid, int8in(textout(current_setting('block_size'))) * (int8(greatest(c.relpages, 0)) + coalesce(toast.relpages, 0))
	FROM pg_class c LEFT JOIN pg_class toast ON toast.oid = c.reltoastrelid WHERE c.oid = ANY ($1)`

// plan gives the tables to read, the smallest first, and sets the room for them.
func (c *copier) plan(ctx context.Context, cat *catalog.Catalog) (tables []*catalog.Table, err error) {
	var ids []catalog.TableID
	for _, table := range cat.Tables {
		if table.Schema != decode.Schema && table.Unsupported == "" && !table.Partitioned && table.Copying == 0 {
			tables, ids = append(tables, table), append(ids, table.ID)
		}
	}
	if !c.hurries() {
		return tables, nil
	}
	sizes := map[catalog.TableID]int64{}
	var id uint32
	var bytes, total int64
	rows, _ := c.source.pool.Query(ctx, guessSizes, ids)
	if _, err := pgx.ForEachRow(rows, []any{&id, &bytes}, func() error { sizes[catalog.TableID(id)], total = bytes, total+bytes; return nil }); err != nil {
		return nil, err
	}
	if limits := c.source.copyLimits; total <= limits.allBytes {
		c.room = limits.allBytes
	} else {
		c.room = limits.firstBytes
	}
	c.source.copies.expect(ids)
	for _, table := range tables {
		c.source.copies.weigh(table, sizes[table.ID])
	}
	slices.SortStableFunc(tables, func(a, b *catalog.Table) int { return cmp.Compare(sizes[a.ID], sizes[b.ID]) })
	return tables, nil
}

// admit takes the room for a table, or fails with errLarge.
func (c *copier) admit(bytes int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hurries() {
		return nil
	}
	if bytes > c.room {
		return errLarge
	}
	c.room -= bytes
	return nil
}

// awaitPressure reports whether the log since the slot's first position has grown too much before the reads have ended.
func (c *copier) awaitPressure(ctx, reading context.Context, position lsn.Position) bool {
	const sql = `SELECT cap >= 0 AND pg_current_wal_lsn() > pg_lsn_in(textout($1)) + cap / $2
		FROM pg_size_bytes(current_setting('max_slot_wal_keep_size')) cap`
	for wait.Sleep(reading, pressurePoll) == nil {
		var pressed bool
		// The reads meet the same failures.
		if c.source.pool.QueryRow(ctx, sql, position.String(), pressureShare).Scan(&pressed) == nil && pressed {
			return true
		}
	}
	return false
}
