package window

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type thresholds struct {
	revisedRows                             int32
	tracedCells, packedGroups, packedRanges int
	wideBytes, recalledBytes                int
}

// use sets the thresholds, and gives those from before.
func (t thresholds) use() thresholds {
	before := thresholds{minRevisedRows, minTracedCells, minPackedGroups, minPackedRanges, wideCellBytes, minRecalledBytes}
	minRevisedRows, minTracedCells, minPackedGroups, minPackedRanges = t.revisedRows, t.tracedCells, t.packedGroups, t.packedRanges
	wideCellBytes, minRecalledBytes = t.wideBytes, t.recalledBytes
	return before
}

var usualThresholds thresholds

// useUsualThresholds undoes TestMain for a test that runs alone.
func useUsualThresholds(t testing.TB) {
	lowered := usualThresholds.use()
	t.Cleanup(func() { lowered.use() })
}

// The random schemas are too small for revising, traces, packing, trimming and recall to pay, and those must be tested on them all the same.
func TestMain(m *testing.M) {
	usualThresholds = thresholds{revisedRows: 1, tracedCells: 2, packedGroups: 2, packedRanges: 3, wideBytes: 3, recalledBytes: 20}.use()
	os.Exit(m.Run())
}

type countingReader struct {
	access.Reader
	rows int
}

func (c *countingReader) Read(request *access.Request, yield func(value.Row) bool) error {
	return c.Reader.Read(request, func(row value.Row) bool {
		c.rows++
		return yield(row)
	})
}

func TestAChangeOfAccessReadsOnlyTheRowsThatItBearsOn(t *testing.T) {
	for name, policy := range map[string]string{
		"ranges from a membership": `region IN (SELECT region FROM members WHERE user_id = 1)`,
		"a test for each row":      `NOT EXISTS (SELECT FROM members m WHERE m.region = jobs.region AND user_id = 2)`,
		"a scalar":                 `coalesce((SELECT min(user_id) FROM members m WHERE m.region = jobs.region), 1) = 1`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, append(slices.Clone(boardSchema), `ALTER POLICY member ON jobs USING (`+policy+`)`,
				`INSERT INTO members SELECT 1, generate_series(1, 99)`,
				`INSERT INTO jobs SELECT n, n % 100, n % 4, n, 0 FROM generate_series(1, 2000) n`)...)
			reader := &countingReader{Reader: h}
			h.reader = reader
			for u, sql := range []string{
				`SELECT kind, count(*), sum(score) FROM jobs GROUP BY kind`, `SELECT id, note FROM jobs ORDER BY id`,
				`SELECT count(*) FROM members m WHERE user_id + region IN (SELECT score + 1 FROM jobs) OR (SELECT 1 FROM jobs WHERE note = 9) = 1`,
			} {
				h.open(user(u), sql)
			}
			for i, write := range []string{
				`INSERT INTO members VALUES (1, 0)`, `UPDATE members SET user_id = 2 WHERE region = 7`,
				`UPDATE members SET user_id = 1 WHERE region = 7`, `DELETE FROM members WHERE region = 8`,
			} {
				reader.rows = 0
				if h.commit(write, fmt.Sprintf(`UPDATE jobs SET region = 7, score = 0 WHERE id IN (%d, %d)`, 100*i+7, 100*i+8)); reader.rows > 400 {
					t.Errorf("%s read %d rows", write, reader.rows)
				}
			}
			h.closeAll()
		})
	}
}

// A user whose aggregate covers 100,000 rows gains and loses access to ten.
func BenchmarkChangeOfAccess(b *testing.B) {
	h := newHarness(b, append(slices.Clone(boardSchema), `INSERT INTO members VALUES (1, 1)`,
		`INSERT INTO jobs SELECT n, 1 + n / 100001, n % 4, n, 0 FROM generate_series(1, 100010) n`)...)
	h.openUnchecked(sharedPlans{}, user(1), `SELECT kind, count(*) FROM jobs GROUP BY kind`)
	h.timeCommits(b, func(i int) string {
		return []string{`INSERT INTO members VALUES (1, 2)`, `DELETE FROM members WHERE region = 2`}[i%2]
	})
}
