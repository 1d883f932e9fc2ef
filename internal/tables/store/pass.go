package store

import (
	"errors"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// handTurn is how long a hand works before it lets all others go first. Where cores are shared, that can take as long again.
const handTurn = 2 * time.Millisecond

// pass goes through a partial table's rows in the image, a step at a time, to give indexes their entries or to scrub the rows.
// Saves between the steps edit those indexes as if they were complete. sorting.go says why that is right.
type pass struct {
	indexes []*index
	scrub   *scrub
	began   time.Time
	// unseen has the ranges of primary keys that are left, and runs counts those that are not.
	unseen         []keyRange
	runs           int
	rows, rowBytes int64
	// Each hand works on one range in a step, in about handBytes.
	hands     []*hand
	handBytes int
}

// hand is the memory of one goroutine. Its lists are used again, or they would be most of a node's garbage.
type hand struct {
	seen     run
	gathered gathered
}

// handsFor leaves one core to the log. The hands share the memory of a run, and each range is read from every run. So
// each gets enough to keep those reads to about one for a hundred rows.
func (s *Store) handsFor(rows int64) int {
	if s.passHands > 0 {
		return s.passHands
	}
	return max(min(runtime.GOMAXPROCS(0)-1, s.runBytes/(1+int(1024*math.Sqrt(float64(max(rows, 0)))))), 1)
}

// startPass gives nil if a table needs none.
func (s *Store) startPass(in image.Image, v *view, oldest lsn.Position) (*pass, error) {
	started := &pass{began: time.Now(), indexes: slices.DeleteFunc(slices.Clone(v.indexList()), func(ix *index) bool { return ix.disk.complete.Load() })}
	// A scrub would not reach the layers below a patch.
	if due := v.partial.Load().scrub; due != nil && due.since <= oldest && len(in.Layers()[v.partial.Load().number.section()]) <= 1 {
		started.scrub = due
	} else if len(started.indexes) == 0 {
		return nil, nil
	}
	if err := s.numberIndexes(in, v, started.indexes); err != nil {
		return nil, err
	}
	hands := s.handsFor(v.rows.Load())
	started.unseen = v.rangesOf(s.runBytes / hands)
	for range min(hands, len(started.unseen)) {
		started.hands = append(started.hands, new(hand))
	}
	started.handBytes = s.runBytes / len(started.hands)
	return started, nil
}

func (s *Store) numberIndexes(in image.Image, v *view, indexes []*index) error {
	record, err := ReadRecord(in)
	if err != nil {
		return err
	}
	take := func() tableNumber { return record.spareNumber(&s.disk.numbers) }
	numbers, sortings, origins := make([]tableNumber, len(indexes)), make([]*sorting, len(indexes)), map[string]string{}
	for i, ix := range indexes {
		if ix != v.primary { // The rows are its entries.
			sortings[i] = &sorting{runsAt: take(), sortedAt: take()}
		}
		numbers[i] = take()
		if sortings[i] != nil {
			origins[numbers[i].section()] = sortings[i].sortedAt.section()
		}
	}
	if err = in.Write(record.write); err == nil && len(origins) > 0 {
		err = in.Fork(origins)
	}
	for i := 0; i < len(indexes) && err == nil; i++ {
		indexes[i].disk.begin(numbers[i])
		indexes[i].disk.sorting = sortings[i]
	}
	return err
}

// rangesOf cuts a partial table into ranges that mostly fit in a run of some size.
func (v *view) rangesOf(runBytes int) []keyRange {
	var cuts []string
	if v.primary.disk.complete.Load() {
		apart, passed := max(runBytes*7/8/(sortedBytes+v.meanRowBytes())/sampleShare, 1), 0
		v.primary.disk.sample.Entries(0, func(e tree.Entry) {
			if passed++; passed%apart == 0 {
				cuts = append(cuts, strings.Clone(e.Key))
			}
		})
	}
	return cutAt(cuts)
}

func (s *Store) step(in image.Image, v *view, progress func(bytes int) error) (err error) {
	p := v.partial.Load()
	current := p.pass
	current.indexes = slices.DeleteFunc(current.indexes, func(ix *index) bool { return !slices.Contains(v.indexList(), ix) })
	if len(current.indexes) == 0 && current.scrub == nil {
		p.pass = nil
		return nil
	}
	if len(current.unseen) > 0 {
		err = s.passRows(in, v, current, progress)
	} else if unsorted := current.unsorted(); unsorted != nil {
		err = current.sortRanges(in, unsorted, progress)
	}
	if err != nil || len(current.unseen) > 0 || current.unsorted() != nil {
		return err
	}
	p.pass = nil
	if err = s.finishPass(in, v, current); err == nil && current.rows >= loudRewriteRows && len(current.indexes) > 0 {
		slog.Info("built indexes on the disk", "table", v.definition.Name, "indexes", len(current.indexes), "rows", current.rows,
			"cores", len(current.hands), "took", time.Since(current.began).Round(time.Millisecond))
	}
	return err
}

// together has each of the first hands work at once. If they are several, all other work goes ahead of them.
func (p *pass) together(count int, progress func(bytes int) error, work func(i int, h *hand, pace *pace) error) error {
	if count == 1 {
		return work(0, p.hands[0], &pace{progress: progress})
	}
	var hands errgroup.Group
	var reporting sync.Mutex
	for i, h := range p.hands[:count] {
		yielded := time.Now()
		report := func(bytes int) error {
			if time.Since(yielded) > handTurn {
				nonblock.Yield()
				yielded = time.Now()
			}
			reporting.Lock()
			defer reporting.Unlock()
			return progress(bytes)
		}
		hands.Go(func() error { return work(i, h, &pace{progress: report}) })
	}
	return hands.Wait()
}

// without takes the first ranges off a list, as far as each was done.
func without(ranges []keyRange, ends []string) []keyRange {
	for i, end := range ends {
		ranges[i].low = end
	}
	return slices.DeleteFunc(ranges, func(r keyRange) bool { return r.low == r.high })
}

// passRows is a step of the first round.
func (s *Store) passRows(in image.Image, v *view, p *pass, progress func(bytes int) error) error {
	ends, seen := make([]string, min(len(p.hands), len(p.unseen))), []*run{}
	for _, h := range p.hands[:len(ends)] {
		seen = append(seen, &h.seen)
		defer h.seen.empty()
	}
	err := p.together(len(ends), progress, func(i int, h *hand, pace *pace) (err error) {
		ends[i], err = h.seen.scan(in, v.partial.Load().number, p.unseen[i], p.handBytes, pace)
		return err
	})
	if err != nil {
		return err
	}
	s.refuseUnfitting(v, p, seen)
	marks := make([][][]string, len(ends))
	err = p.together(len(ends), progress, func(i int, h *hand, pace *pace) (err error) {
		marks[i], err = p.write(in, v, &h.seen, p.runs+i, pace)
		return err
	})
	if err != nil {
		v.partial.Load().pass = nil // Some of the runs may be there. The next Save clears all its numbers.
		for _, ix := range p.indexes {
			ix.disk.number, ix.disk.sorting = 0, nil
			ix.disk.bytes.Store(0)
		}
		return err
	}
	for _, r := range seen {
		p.rows, p.rowBytes = p.rows+int64(len(r.rows)), p.rowBytes+r.rowBytes()
	}
	p.runs, p.unseen = p.runs+len(ends), without(p.unseen, ends)
	for i, ix := range p.indexes {
		if sorting := ix.disk.sorting; sorting != nil {
			for _, ofRun := range marks {
				sorting.marks = append(sorting.marks, ofRun[i]...)
			}
			if len(p.unseen) == 0 {
				sorting.endRuns()
				p.forgetRows()
			}
		}
	}
	return nil
}

func (p *pass) forgetRows() {
	for _, h := range p.hands {
		h.seen = run{}
	}
}

// scan takes the first rows of a range, and gives the key at which they end.
func (r *run) scan(in image.Image, number tableNumber, keys keyRange, maxBytes int, pace *pace) (end string, err error) {
	err = in.Scan(keys.under(number.rowPrefix()), func(key, stored []byte) error {
		if r.bytes >= maxBytes {
			keys.high = string(key[rowPrefixBytes:])
			return errEnough
		}
		row := value.Row(tree.Borrow(stored))
		if err := value.CheckRow(row); err != nil {
			return damaged(err)
		}
		r.add(row)
		return pace.add(len(key) + len(row))
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return keys.high, err
}

// write gives the marks of each index.
func (p *pass) write(in image.Image, v *view, seen *run, run int, pace *pace) (marks [][]string, err error) {
	seen.findKeys(v.primary)
	marks = make([][]string, len(p.indexes))
	return marks, in.Write(func(to image.Writer) (err error) {
		w := &rowWriter{Writer: to, pace: pace, prefix: v.partial.Load().number.rowPrefix()}
		for _, saved := range seen.rows {
			if err == nil && p.scrub != nil && p.scrub.view.holdsDropped(saved.row) {
				err = w.put(saved.key, p.scrub.view.scrubbed(saved.row))
			}
		}
		for i := 0; i < len(p.indexes) && err == nil; i++ {
			if ix := p.indexes[i]; ix == v.primary {
				err = seen.writeIndex(w, v.table, ix)
			} else {
				marks[i], err = ix.disk.sorting.writeRun(w, ix, seen, run, p.handBytes)
			}
		}
		return err
	})
}

// unsorted gives one that has ranges left for the second round, or nil.
func (p *pass) unsorted() *sorting {
	for _, ix := range p.indexes {
		if sorting := ix.disk.sorting; sorting != nil && len(sorting.left) > 0 {
			return sorting
		}
	}
	return nil
}

// sortRanges is a step of the second round. If it fails, taking it again writes the same.
func (p *pass) sortRanges(in image.Image, s *sorting, progress func(bytes int) error) error {
	ends := make([]string, min(len(p.hands), len(s.left)))
	sampled := make([][]indexEdit, len(ends))
	err := p.together(len(ends), progress, func(i int, h *hand, pace *pace) (err error) {
		defer h.gathered.empty()
		if ends[i], err = s.gather(in, &h.gathered, s.left[i], p.runs, p.handBytes, pace); err == nil {
			sampled[i], err = s.writeSorted(in, &h.gathered, pace)
		}
		return err
	})
	if err == nil {
		err = in.Write(func(to image.Writer) error {
			return (&rowWriter{Writer: to, pace: unpaced()}).putSample(s.sortedAt, slices.Concat(sampled...))
		})
	}
	if err == nil {
		s.left = without(s.left, ends)
	}
	return err
}

func (s *Store) finishPass(in image.Image, v *view, done *pass) error {
	record, err := ReadRecord(in)
	if err != nil {
		return err
	}
	for _, ix := range done.indexes {
		if err := ix.disk.loadSample(in); err != nil {
			return err
		}
	}
	table := record.Tables[v.definition.ID]
	if table.Number != v.partial.Load().number { // It was rewritten, and the Save that passes that commit lists its indexes.
		for _, ix := range done.indexes {
			s.completeIndex(ix)
		}
		return nil
	}
	for _, ix := range done.indexes {
		record.Spare = slices.DeleteFunc(record.Spare, func(n tableNumber) bool { return n == ix.disk.number })
		record.addIndex(&table, ix, ix.disk.number)
		if ix == v.primary { // That pass comes before any commit, and the record had only a guess.
			table.Rows, table.RowBytes = done.rows, done.rowBytes
			v.rows.Store(done.rows)
			v.rowBytes.Store(done.rowBytes)
		}
	}
	if done.scrub != nil {
		if err := in.Reclaim([]image.Span{table.Number.span()}); err != nil {
			return err
		}
		table.Dropped = len(done.scrub.view.dropped)
		if p := v.partial.Load(); p.scrub == done.scrub {
			p.scrub = nil
		}
	}
	record.Tables[v.definition.ID] = table
	if err := in.Write(record.write); err != nil {
		return err
	}
	for _, ix := range done.indexes {
		s.completeIndex(ix)
	}
	return nil
}
