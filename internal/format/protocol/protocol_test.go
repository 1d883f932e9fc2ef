package protocol

import (
	"bufio"
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/fanlight/fanlight/internal/format/receipt"
)

var requests = []Request{
	{Kind: RequestHello, Token: "a.b.c", Merge: true, History: math.MaxUint64, Position: 1 << 40, CommitMicros: 1 << 50, Resumes: 1000},
	{Kind: RequestResume, ID: 1, SQL: "SELECT $1", Params: Row{{Null: true}}, Cursor: "\x00\xff", Hash: math.MaxUint32},
	{Kind: RequestSubscribe, ID: math.MaxUint32, SQL: "SELECT $1, $2", Params: Row{{Text: ""}, {Text: "é,"}}, Position: 9},
	{Kind: RequestUnsubscribe, ID: 300},
	{Kind: RequestRefresh, Token: "d.e.f"},
	{Kind: RequestPing, Position: math.MaxUint64},
	{Kind: RequestAwait, Position: 5},
	{Kind: RequestReceipt, ID: 3, Receipt: "0/1.2.c", History: 7, Position: 5},
}

func TestRequestsRoundTrip(t *testing.T) {
	for _, want := range requests {
		message := want.Append(nil)
		if got, err := ParseRequest(message); err != nil || !cmp.Equal(got, want) {
			t.Errorf("got %+v, %v, want %+v", got, err, want)
		}
		for size := range message {
			if _, err := ParseRequest(message[:size]); !errors.Is(err, ErrViolation) {
				t.Errorf("%d bytes of %+v: got %v", size, want, err)
			}
		}
		if _, err := ParseRequest(append(message, 0)); !errors.Is(err, ErrViolation) {
			t.Errorf("%+v with a byte after it: got %v", want, err)
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	for _, request := range requests {
		f.Add(request.Append(nil))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		request, err := ParseRequest(message)
		if err != nil {
			return
		}
		if again, err := ParseRequest(request.Append(nil)); err != nil || !cmp.Equal(again, request, cmpopts.EquateEmpty()) {
			t.Errorf("%+v became %+v, %v", request, again, err)
		}
	})
}

func TestRepliesRoundTrip(t *testing.T) {
	e := &Error{Code: "53000", Message: "busy", RetryAfter: time.Second}
	batch := AppendClose(AppendReject(AppendAccept(AppendPong(nil, time.Hour, Ready), time.Microsecond), 4, e), e)
	batch = AppendFinding(AppendCursor(batch, 5, "\xff"), 6, receipt.Finding{Outcome: receipt.Committed, Position: 300})
	var decoder Decoder
	for _, want := range []Record{
		{Kind: RecordPong, Clock: time.Hour, Standing: Ready},
		{Kind: RecordAccept, Lifetime: time.Millisecond},
		{Kind: RecordReject, ID: 4, Err: e},
		{Kind: RecordClose, Err: e},
		{Kind: RecordCursor, ID: 5, Cursor: "\xff"},
		{Kind: RecordFinding, ID: 6, Finding: receipt.Finding{Outcome: receipt.Committed, Position: 300}},
	} {
		got, rest, err := decoder.Next(batch)
		batch = rest
		if err != nil || !cmp.Equal(*got, want) {
			t.Errorf("got %+v, %v, want %+v", got, err, want)
		}
	}
}

func TestBadRecords(t *testing.T) {
	for name, batch := range map[string]string{
		"unknown kind":           "\x63",
		"empty cursor":           "\x08\x01\x00",
		"same history":           "\x03\x01\x00\x00\x00\x00\x00\x00\x00",
		"position wraps around":  "\x02\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00\x00",
		"unknown flag":           "\x01\x04\x00\x00\x00",
		"span before the start":  "\x01\x02\x00\x0b\x00\x00",
		"no end of items":        "\x01\x00\x01\x00",
		"more rows than bytes":   "\x01\x00\x01\x00\x02\x01\x00\x00\x00\xff\xff\xff\x7f\x00",
		"row wider than columns": "\x01\x00\x01\x00\x02\x01\x00\x00\x00\x01\x01\x00\x00",
	} {
		if _, _, err := (&Decoder{History: 1, Position: 10}).Next([]byte(batch)); !errors.Is(err, ErrViolation) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte("\x01\x03\x05\x01\x02\x01\x01\x01\x00\x01\x02a\x02\x00\x03\x00\x00\x01\x00\x00\x00\x00\x02\x01\x01"))
	f.Add([]byte("\x01\x00\x01\x00\x02\x01\x01r\x01c\x01\x01n\x01t\x01\x01\x02v\x03\x02\x01c\x01m\x00\x00"))
	f.Fuzz(func(t *testing.T, batch []byte) {
		decoder := Decoder{History: 1}
		for len(batch) > 0 {
			history, position := decoder.History, decoder.Position
			record, rest, err := decoder.Next(batch)
			if err != nil {
				return
			}
			if len(rest) >= len(batch) || record.History == history && record.Position < position || record.First > record.Position {
				t.Fatalf("%+v at %s, with %d of %d bytes left", record, position, len(rest), len(batch))
			}
			batch = rest
		}
	})
}

func TestBatchesSurviveFraming(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 124, 125, 126, PartBytes - 1, PartBytes, PartBytes + 1, 2 * PartBytes, 1 << 20} {
		buf := make([]byte, Headroom+size)
		_, _ = random.Read(buf)
		want := bytes.Clone(buf[Headroom:])
		var wire bytes.Buffer
		if err := WriteBatch(&wire, buf); err != nil {
			t.Fatal(err)
		}
		got, err := NewMessageReader(bufio.NewReader(&wire), ws.StateClientSide, nil).AppendBatch(nil)
		if err != nil || !bytes.Equal(got, want) || wire.Len() > 0 {
			t.Errorf("%d bytes came back as %d, with %v", size, len(got), err)
		}
	}
}

func FuzzMessageReader(f *testing.F) {
	frames := func(frames ...ws.Frame) (wire []byte) {
		for _, frame := range frames {
			wire = append(wire, ws.MustCompileFrame(ws.MaskFrame(frame))...)
		}
		return wire
	}
	f.Add(frames(ws.NewBinaryFrame(make([]byte, 200)), ws.NewCloseFrame(nil)))
	f.Add(frames(ws.NewFrame(ws.OpBinary, false, []byte("a")), ws.NewPingFrame([]byte("p")), ws.NewFrame(ws.OpContinuation, true, []byte("b"))))
	f.Fuzz(func(t *testing.T, wire []byte) {
		const limit = 16
		reader := NewMessageReader(bufio.NewReader(bytes.NewReader(wire)), ws.StateServerSide, func([]byte) {})
		for {
			message, err := reader.Append(nil, limit)
			if len(message) > limit {
				t.Fatalf("a message of %d bytes", len(message))
			}
			if err != nil && !errors.Is(err, ErrTooLong) {
				return
			}
		}
	})
}
