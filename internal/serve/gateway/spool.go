package gateway

import (
	"context"
	"slices"
	"time"
	"unsafe"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/encode"
)

// spool extends a socket's backlog by batches that are not yet fully encoded or compressed, and by all that follow
// them. Its goroutine encodes as fast as the client reads, so a large step takes neither the engine's
// time nor memory of its size. A connection has one only while that lasts, and its mu guards it.
type spool struct {
	batches []spooled
	// farewell is the connection's last output, once it has ended.
	farewell func()
	emptied  chan struct{}
}

type spooled struct {
	batch []byte // with protocol.Headroom
	later []encode.Later
	// unsent is about how much is still to be written, and held how much memory the batch keeps alive.
	unsent, held int
}

// enspool copies a batch to the end of the spool. It needs mu.
func (c *connection) enspool(batch []byte, later []encode.Later) {
	s := spooled{batch: slices.Clone(batch), later: later, unsent: len(batch), held: len(batch) + int(unsafe.Sizeof(spooled{}))}
	widest := 0
	for _, l := range later {
		s.unsent, s.held, widest = s.unsent+l.Bytes, s.held+l.Held, max(widest, l.Widest)
	}
	// Rows may be shared by any number of connections, but each prints them for itself.
	s.held = max(s.held, widest)
	if widest > smallBacklogBytes && c.socket.memory.spare(LiveWork) < 0 {
		c.endLocked(errNoOutputMemory)
		return
	}
	c.spooledBytes.Add(int64(s.unsent))
	c.socket.memory.add(s.held)
	if c.spool == nil {
		c.spool = &spool{emptied: make(chan struct{})}
		go c.unspool()
	}
	c.spool.batches = append(c.spool.batches, s)
}

// unspool sends the spool. After a failure of the socket, it only empties it.
func (c *connection) unspool() {
	var err error
	for s, ok := c.nextSpooled(); ok; s, ok = c.nextSpooled() {
		if err == nil {
			if err = s.writeTo(spoolWriter{c, &s}); err != nil {
				c.end(err)
			}
		}
		c.spooledBytes.Add(-int64(s.unsent))
		c.socket.memory.add(-s.held)
	}
}

func (c *connection) nextSpooled() (s spooled, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if batches := c.spool.batches; len(batches) > 0 {
		s, batches[0], c.spool.batches = batches[0], spooled{}, batches[1:]
		return s, true
	}
	if c.spool.farewell != nil {
		c.spool.farewell()
	}
	close(c.spool.emptied)
	c.spool = nil
	return s, false
}

func (s *spooled) writeTo(w spoolWriter) error {
	w.takeTurn()
	defer w.c.printing.end()
	buf, at := newBatch(), protocol.Headroom
	for _, later := range s.later {
		buf, at = append(buf, s.batch[at:later.At]...), later.At
		for i := range later.Len() {
			var err error
			if buf, err = protocol.WriteFullParts(w, later.Append(buf, i)); err != nil {
				return err
			}
		}
	}
	return protocol.WriteBatch(w, append(buf, s.batch[at:]...))
}

// spoolWriter writes one part at a time, and waits for the client between them.
type spoolWriter struct {
	c *connection
	s *spooled
}

func (w spoolWriter) takeTurn() {
	w.c.printing.begin(w.c.gateway.printing, w.c.socket.memory.paidBy(), false)
}

func (w spoolWriter) Write(part []byte) (int, error) {
	if w.c.socket.backlog.Load() > smallBacklogBytes || time.Since(w.c.printing.began) > busyAfter {
		w.c.printing.end()
		if err := w.c.socket.waitSmall(context.Background()); err != nil { // The socket gives up on a client that stalls.
			return 0, err
		}
		w.takeTurn()
	}
	sent := min(len(part), w.s.unsent)
	w.s.unsent -= sent
	defer w.c.spooledBytes.Add(-int64(sent))
	frame := part
	if w.c.deflatesOutput() {
		frame = protocol.DeflateFrame(part)
	}
	w.c.mu.Lock()
	defer w.c.mu.Unlock()
	_, err := w.c.stream.Write(frame)
	return len(part), err
}
