package sample

import (
	"os"
	"strings"
	"testing"
)

func TestPasses(*testing.T)  {}
func TestSkips(t *testing.T) { t.Skip() }
func TestFails(t *testing.T) { t.Error(strings.Repeat("a line\n", 10000) + "the last of many lines") }
func TestPanics(*testing.T)  { panic("on purpose") }
func TestExits(*testing.T)   { os.Exit(3) }

func TestHasParts(t *testing.T) {
	for _, name := range []string{"apple", "banana", "cherry"} {
		t.Run(name, func(*testing.T) {})
	}
}
