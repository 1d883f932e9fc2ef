package storage

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// The checkpoint is one line of JSON, then the tables in the store's own format.
const checkpointFile = "checkpoint"

type checkpointHeader struct {
	Version   int                       `json:"version"`
	Sequences map[catalog.TableID]int64 `json:"sequences"`
}

func (s *Storage) loadCheckpoint() error {
	options := store.Options{Retain: s.options.History}
	s.Sequences.counters = map[catalog.TableID]counter{}
	err := changelog.ReadFile(s.dir, checkpointFile, func(r io.Reader) error {
		buffered := bufio.NewReader(r)
		line, err := buffered.ReadBytes('\n')
		if err != nil {
			return err
		}
		var header checkpointHeader
		if err := cmp.Or(json.Unmarshal(line, &header), checkVersion(header.Version)); err != nil {
			return err
		}
		s.Sequences.restore(header.Sequences)
		s.Tables, err = store.ReadFrom(buffered, options)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		s.Tables = store.New(options)
		return nil
	}
	if err != nil {
		return err
	}
	s.checkpointed.position.Store(uint64(s.Tables.Head()))
	return s.measureCheckpoint()
}

func (s *Storage) measureCheckpoint() error {
	file, err := changelog.OpenFile(s.dir, checkpointFile)
	if err != nil {
		return err
	}
	s.checkpointed.bytes.Store(file.Size())
	return file.Close()
}

func (s *Storage) checkpointIfDue() error {
	if s.log.BytesAfter(lsn.Position(s.checkpointed.position.Load())) < max(s.options.CheckpointBytes, s.checkpointed.bytes.Load()) {
		return nil
	}
	return s.Checkpoint()
}

// Checkpoint writes the tables to disk beside the commits that go on, so that recovery and the
// log can start there.
func (s *Storage) Checkpoint() error {
	s.checkpointed.Lock()
	defer s.checkpointed.Unlock()
	pin := s.Tables.PinHead()
	defer pin.Release()
	snapshot := pin.Snapshot()
	err := changelog.WriteFile(s.dir, checkpointFile, func(w io.Writer) error {
		if err := json.NewEncoder(w).Encode(checkpointHeader{formatVersion, s.Sequences.all(snapshot.Catalog())}); err != nil {
			return err
		}
		_, err := snapshot.WriteTo(untilDone{s.ctx, w})
		return err
	})
	if err != nil {
		return fmt.Errorf("writing a checkpoint: %w", err)
	}
	s.checkpointed.position.Store(uint64(snapshot.Position()))
	return s.measureCheckpoint()
}

// untilDone lets a shutdown interrupt a long write.
type untilDone struct {
	ctx context.Context
	io.Writer
}

func (w untilDone) Write(p []byte) (int, error) {
	if err := context.Cause(w.ctx); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}
