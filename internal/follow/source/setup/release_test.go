package setup

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestOldReleasesAreToldWhatToUpgradeTo(t *testing.T) {
	for major, least := range map[int]int{15: 14, 16: 10, 17: 6} {
		if err := checkRelease(major, least-1); !errors.Is(err, ErrOldRelease) || !strings.Contains(err.Error(), fmt.Sprintf("to %d.%d or later", major, least)) {
			t.Errorf("%d.%d gave %v", major, least-1, err)
		}
		if err := errors.Join(checkRelease(major, least), checkRelease(18, 0)); err != nil {
			t.Error(err)
		}
	}
}
