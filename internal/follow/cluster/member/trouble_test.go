package member

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

type serverSaid string

func (s serverSaid) Error() string  { return string(s) }
func (serverSaid) SQLState() string { return "57P03" }

func TestTroubleIsWhatTheServerSaid(t *testing.T) {
	tls, closed := errors.New("server refused TLS connection"), errors.New("connection closed")
	stopping := fmt.Errorf("server error: %w", serverSaid("it is shutting down"))
	for want, err := range map[string]error{
		"it is shutting down": errors.Join(tls, stopping, closed),
		"connection closed":   errors.Join(tls, closed),
	} {
		if got := innermost(fmt.Errorf("logging in: %w", err)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestARefusalComesWithItsRemedy(t *testing.T) {
	m := New(Config{Address: "a:1", History: 1, Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, caller{})
	seizes := 0
	for now := TickEvery; now < 2*time.Second; now += TickEvery {
		m.Tick(now)
		if call := m.candidacy.call; call != nil && call.Kind == Seize {
			m.Failed(now, fmt.Errorf("%w (run fanlight setup)", ErrRefused))
			seizes++
		} else if call != nil {
			m.Answered(now, Row{Database: 1})
		}
		if view := m.View(); seizes > 0 && !strings.Contains(view.Refusal, "run fanlight setup") {
			t.Fatalf("at %v it says %q", now, view.Refusal)
		}
	}
	if seizes < 2 {
		t.Errorf("it tried %d times", seizes)
	}
}
