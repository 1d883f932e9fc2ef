package zones

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func BenchmarkSurvey(b *testing.B) {
	conn := pgtest.Connect(b, pgtest.Start(b).URL())
	b.ReportAllocs()
	for b.Loop() {
		_, err := Resurvey(b.Context(), lendOnly(conn), "")
		testkit.Check(b, err)
	}
}
