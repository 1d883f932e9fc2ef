package value

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func anyValue(random *rand.Rand, depth int) Value {
	n := random.Int64() >> random.IntN(64) * int64(1-2*random.IntN(2))
	if depth > 0 {
		items := []Value{anyValue(random, depth-1), anyValue(random, random.IntN(depth))}
		if random.IntN(2) == 0 {
			return Record([]string{"a", "b"}, items)
		}
		return ShapedArray([]Dimension{{Lower: int(int32(n) / 2), Length: 2}, {Lower: 1, Length: 1}}[:1+random.IntN(2)], items)
	}
	text := strings.Repeat([]string{"", `"`, `a\`, "null", "é "}[random.IntN(5)], random.IntN(30))
	date, _ := Date(n % 2_000_000)
	moment, _ := Timestamp(KindTimestampTZ, n%2_000_000, 1)
	span := Range(Bound{Value: moment}, Bound{After: true})
	all := []Value{
		Null, True, Int(n), Float8(math.Float64frombits(random.Uint64())), Float8(float64(n)), Float4(float32(n)), Numeric(n, random.IntN(300)), Numeric(n, 0),
		NumericNegInfinity, date, moment, Time(1), Text(text), JSON(text), Bytes(text), UUID([16]byte{}), Interval(Span{Micros: n}),
		Array(nil), EmptyRange, span, Multirange([]Value{span}),
	}
	return all[random.IntN(len(all))]
}

func TestTheSizeOfAValuesTextIsKnownWithoutPrintingIt(t *testing.T) {
	random, column := rand.New(rand.NewPCG(1, 2)), []int{0}
	for range 10_000 {
		depth := random.IntN(5)
		v := anyValue(random, depth)
		row, printed := NewRow(v), 1+len(AppendText(nil, v))
		size, bound := row.TextSize(column), row.TextBound(column)
		if size < printed || bound < size || depth == 0 && size > printed+maxFloatText {
			t.Fatalf("%s takes %d bytes, and has the size %d and the bound %d", v, printed, size, bound)
		}
	}
}
