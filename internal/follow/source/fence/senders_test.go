package fence

import "testing"

func TestSendersAreCountedSoonerWhileOneMoreWouldLeaveABackupTooFew(t *testing.T) {
	if tight, roomy := senderCountPause(sendersLeft), senderCountPause(sendersLeft+1); tight >= roomy {
		t.Errorf("the pause is %v with none to spare, and %v with one", tight, roomy)
	}
}
