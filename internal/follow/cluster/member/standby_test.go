package member

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
)

// caller is the Host of a node without peers or data.
type caller struct{ noNotes }

func (caller) Call(Call)  {}
func (caller) Disk() Disk { return Disk{} }

func TestANodeSaysThatAnotherHasItsName(t *testing.T) {
	var log strings.Builder
	m := New(Config{Address: "a:1", Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.NewTextHandler(&log, nil))}, caller{})
	row := Row{Database: 1, Beat: entry.Beat{Term: 1}, Document: lease{Format: leaseFormat, Holder: "a:1", History: 1}.document()}
	for now := TickEvery; now < leaseFor; now += TickEvery {
		if m.Tick(now); m.candidacy.call != nil {
			row.Beat.Number++
			m.Answered(now, row)
		}
	}
	if !strings.Contains(log.String(), "--advertise") {
		t.Errorf("it logged %q", &log)
	}
}
