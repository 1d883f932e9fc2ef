package sqlerr

import (
	"strings"
	"testing"
)

func TestAnErrorKeepsLittleOfAHugeValue(t *testing.T) {
	if message := New(InvalidText, "bad: %s", strings.Repeat("€", 1<<20)).Error(); len(message) > maxMessageBytes || !strings.HasSuffix(message, "€…") {
		t.Errorf("the message has %d bytes", len(message))
	}
}
