package plan

import (
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// These bound each Recurse, also one in a policy, whose work counts towards no limit of the user's.
const (
	MaxDepth         = 10_000
	maxRecursedBytes = 64 << 20
	recursedOverhead = 48
)

// Recurse is WITH RECURSIVE. Its rows at depth 0 are those of Seed, and its rows at each further depth
// are those that Step gives for each row of the depth before. It yields them with their depth as a last column.
type Recurse struct {
	Seed Node
	Step Apply
	// Distinct keeps, of rows that are equal, only the one at the least depth. If several there differ
	// in form, it keeps that whose value.Row is the least string.
	Distinct bool
}

func (*Recurse) isNode() {}

// RecursedBytes is what a row of Seed or Step counts for, whether it is kept or not.
func RecursedBytes(row value.Row) int { return len(row) + recursedOverhead }

// CheckRecursion fails for a Recurse that has a row at a depth, and has made so many bytes.
func CheckRecursion(depth, bytes int) error {
	const advice = "if the rows form a cycle, use UNION, a CYCLE clause or a condition on the depth"
	switch {
	case depth > MaxDepth:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "WITH RECURSIVE goes deeper than the limit of %d levels: %s", MaxDepth, advice)
	case bytes > maxRecursedBytes:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "WITH RECURSIVE makes more than the limit of %d MiB of rows: %s", maxRecursedBytes>>20, advice)
	default:
		return nil
	}
}

// AtDepth is a row as a Recurse yields it.
func AtDepth(row value.Row, depth int) value.Row {
	if row == "" {
		return ""
	}
	return value.Concat(row, value.NewRow(value.Int(int64(depth))))
}

// AppendRowKey appends bytes that are equal for rows that are equal in SQL's sense.
func AppendRowKey(dst []byte, row value.Row) []byte {
	for column := range row.Len() {
		dst = value.AppendKey(dst, row.Value(column))
	}
	return dst
}
