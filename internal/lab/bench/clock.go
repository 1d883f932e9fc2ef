package bench

import (
	"context"
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/base/dburl"
)

const clockRounds = 50

// skew bounds how far another clock is ahead of this machine's.
type skew struct {
	Low, High time.Duration
}

// measureSkew reads another clock several times. Each reading was made between the start and the
// end of its round trip, whatever the delays each way, so each narrows the bounds.
func measureSkew(read func() (time.Time, error)) (skew, error) {
	s := skew{Low: math.MinInt64, High: math.MaxInt64}
	for range clockRounds {
		start := time.Now()
		theirs, err := read()
		if err != nil {
			return skew{}, err
		}
		// A database's clock drops the nanoseconds.
		s = skew{Low: max(s.Low, time.Until(theirs)), High: min(s.High, theirs.Sub(start)+time.Microsecond)}
	}
	return skew{Low: min(s.Low, s.High), High: max(s.Low, s.High)}, nil
}

// minus gives the skew of s's clock against other's.
func (s skew) minus(other skew) skew { return skew{Low: s.Low - other.High, High: s.High - other.Low} }

// offset is the smallest correction that the bounds call for. Processes of one machine get none.
func (s skew) offset() time.Duration { return min(max(0, s.Low), s.High) }

// uncertainty is the most by which offset can be wrong.
func (s skew) uncertainty() time.Duration { return max(s.High-s.offset(), s.offset()-s.Low) }

func databaseSkew(ctx context.Context, db string) (skew, error) {
	conn, err := dburl.Connect(ctx, db)
	if err != nil {
		return skew{}, err
	}
	defer conn.Close(ctx)
	return measureSkew(func() (now time.Time, err error) {
		err = conn.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&now)
		return now, err
	})
}
