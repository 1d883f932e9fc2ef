package builtin

import (
	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineSizes(r *registry) {
	r.def("pg_size_pretty(numeric) text", unary(prettySize))
	r.def("pg_size_pretty(int8) text", unary(conversion(toNumeric).then(prettySize)))
}

// prettySize takes the first unit in which the rounded size is below 10,240.
func prettySize(size value.Value) (value.Value, error) {
	if size.Special() {
		return value.Null, sqlerr.Unsupported("pg_size_pretty of a number that is not finite")
	}
	limit, shown, unit := value.Numeric(10240, 0), size, "bytes"
	for i, next := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if value.Compare(numeric.Abs(shown), limit) < 0 {
			break
		}
		halves, err := numeric.Quotient(size, value.Numeric(512<<(10*i), 0))
		if err == nil {
			shown, err = numeric.Multiply(halves, value.Numeric(5, 1))
		}
		if err == nil {
			shown, err = shown.Round(0)
		}
		unit = next
		if err != nil {
			return value.Null, err
		}
	}
	return value.Text(shown.String() + " " + unit), nil
}
