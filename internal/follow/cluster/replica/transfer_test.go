package replica

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/fanlight/fanlight/internal/base/progress"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/tables/store"
)

func TestATransferTellsHowFarItHasCome(t *testing.T) {
	options := Options{MaxLogBytes: 16 << 20, Transfer: new(progress.Meter)}
	sender, err := Create(vfs.NewMemory(), options, 7, store.New(store.Options{}), func(int) error { return nil })
	testkit.Check(t, err)
	defer sender.Close()
	var sent bytes.Buffer
	testkit.Check(t, sender.Send(&sent))
	told := false
	look := Progress(func(int) error { told = told || strings.Contains(options.Transfer.String(), "50% done"); return nil })
	receiver, err := Receive(vfs.NewMemory(), options, io.TeeReader(iotest.OneByteReader(&sent), look))
	testkit.Check(t, err)
	defer receiver.Close()
	if after := options.Transfer.String(); !told || after != "" {
		t.Errorf("it told of the half: %v, and now says %q", told, after)
	}
}
