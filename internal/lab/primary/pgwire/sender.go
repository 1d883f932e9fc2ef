package pgwire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/lab/primary/storage"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	keepaliveInterval = time.Second
	// statusBytes is the length of a standby status update.
	statusBytes = 34
)

// sender streams a slot. One goroutine writes commits, and another reads the client's status.
type sender struct {
	*conn
	stream  *storage.Stream
	encoder pgoutput.Encoder
	// blocks is set if the client takes transactions before their commits.
	blocks bool
	// timeout is how long the client may be silent, unless it is zero, and heard is when it last spoke.
	timeout time.Duration
	heard   atomic.Pointer[time.Time]
	// asked is signalled when the client wants a keepalive.
	asked chan struct{}
}

func (c *conn) startReplication(slot, from, options string) error {
	start, err := lsn.Parse(from)
	if err != nil {
		return sqlerr.New(sqlerr.SyntaxError, "%v", err)
	}
	stream, err := c.server.db.Storage().Slots.Stream(slot, start, c.session.PID)
	if err != nil {
		return err
	}
	defer stream.Close()
	c.send(&pgproto3.CopyBothResponse{})
	if err := c.flush(); err != nil {
		return err
	}
	s := &sender{conn: c, stream: stream, blocks: wantsBlocks.MatchString(options), timeout: c.session.Timeout("wal_sender_timeout"), asked: make(chan struct{}, 1)}
	s.encoder.WantsMessages = wantsMessages.MatchString(options)
	s.heard.Store(new(time.Now()))
	if err := s.run(); err != nil {
		return fatal{err}
	}
	c.send(&pgproto3.CopyDone{})
	c.send(&pgproto3.CommandComplete{CommandTag: []byte("START_REPLICATION")})
	return nil
}

// run returns nil if the client ends the stream. Whichever side fails closes the socket, which
// frees the other wherever it waits.
func (s *sender) run() error {
	ended := make(chan struct{})
	var readErr error
	go func() {
		defer close(ended)
		if readErr = s.readStatus(); readErr != nil {
			s.socket.Close()
		}
	}()
	err := s.sendCommits(ended)
	if err != nil {
		s.farewell(err)
		s.socket.Close()
	}
	<-ended
	return cmp.Or(err, readErr)
}

func (s *sender) readStatus() error {
	for {
		message, err := s.receive(s.timeout)
		switch m := message.(type) {
		case nil:
			return err
		case *pgproto3.CopyDone:
			return nil
		case *pgproto3.CopyData:
			s.heard.Store(new(time.Now()))
			if len(m.Data) != statusBytes || m.Data[0] != 'r' {
				continue
			}
			s.stream.Confirm(lsn.Position(binary.BigEndian.Uint64(m.Data[9:]))) // The flushed position.
			if m.Data[statusBytes-1] != 0 && len(s.asked) == 0 {
				s.asked <- struct{}{}
			}
		default:
			return unexpected(message)
		}
	}
}

func (s *sender) sendCommits(ended <-chan struct{}) error {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for {
		grown := s.stream.Grown()
		if err := s.sendReady(ended); err != nil {
			return err
		}
		var blocksGrown <-chan struct{}
		if s.blocks && !closed(ended) {
			if blocksGrown = s.stream.NextBlocks(&s.encoder); blocksGrown == nil {
				continue // The blocks leave with any commits that came meanwhile.
			}
		}
		select {
		case <-ended:
			return nil
		case <-grown:
			continue
		case <-blocksGrown:
			continue
		case <-ticker.C:
		case <-s.asked:
		}
		s.encoder.Keepalive(s.stream.Position(), time.Now(), time.Since(*s.heard.Load()) > s.timeout/2)
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// sendReady sends all that the log holds, in as few writes as its size allows.
func (s *sender) sendReady(ended <-chan struct{}) error {
	send := func(data []byte) error {
		s.write(data)
		return s.broken
	}
	for {
		_, err := s.stream.Next(&s.encoder, send)
		if closed(ended) {
			err = cmp.Or(err, io.EOF)
		}
		switch {
		case errors.Is(err, io.EOF):
			return send(s.encoder.Take())
		case err == nil && len(s.encoder.Bytes) >= flushBytes:
			err = send(s.encoder.Take())
		}
		if err != nil {
			return err
		}
	}
}
