package member

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
)

// caller is the Host of a node without data.
type caller struct{ Host }

func (caller) Call(Call)           {}
func (caller) Send(string, Status) {}
func (caller) Redial(string)       {}
func (caller) Disk() Disk          { return Disk{} }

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

func TestTheLastHeartbeatOfAReaderThatGivesWayIsNoNamesakes(t *testing.T) {
	var log strings.Builder
	m := New(Config{Address: "a:1", Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.NewTextHandler(&log, nil))}, caller{})
	cutOff := lease{Format: leaseFormat, Holder: "c:1", History: 1, Roster: []string{"a:1", "b:1", "c:1"}}
	row := Row{Database: 1, Beat: entry.Beat{Term: 1}, Document: cutOff.document()}
	seizes := 0
	for now := TickEvery; seizes < 2 && now < longWorkFor; now += TickEvery {
		m.Receive(now, Status{From: "b:1", Incarnation: 1, Stamp: now, Database: 1, Orphan: true, For: m.incarnation, Echo: now})
		m.Tick(now)
		switch asked := m.candidacy.call; {
		case asked == nil:
		case asked.Kind == Swap:
			row.Version, row.Document = row.Version+1, asked.Document
			m.Answered(now, row)
		case asked.Kind == Seize:
			seizes++
			row.Beat.Number++
			m.Failed(now, ErrConflict)
		default:
			if row.Version == 0 {
				row.Beat.Number++
			}
			m.Answered(now, row)
		}
	}
	if seizes < 2 || strings.Contains(log.String(), "--advertise") {
		t.Errorf("it tried for the lease %d times, and logged %q", seizes, &log)
	}
}
