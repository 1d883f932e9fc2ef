package pgtest

import "testing"

func TestAServerWhosePortIsTakenDoesNotPassForStarted(t *testing.T) {
	first, second := Start(t), Start(t)
	second.server.Port = first.server.Port
	if second.server.Restart(t.Context()) == nil {
		t.Error("the first server's answer was taken for the second's")
	}
}
