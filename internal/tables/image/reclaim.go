package image

import "slices"

// promptBytes is the most that ReclaimSoon may have to merge for it to wait. That takes a second or so.
const promptBytes = 64 << 20

// inStretches cuts spans after every few files of the lowest level. Other merges get their turns between those.
func (d *database) inStretches(spans []Span) (stretches []Span, err error) {
	const stretchFiles = 8
	if len(spans) == 0 {
		return nil, nil
	}
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, err
	}
	lowest := levels[len(levels)-1]
	for _, span := range spans {
		for i := stretchFiles; i < len(lowest); i += stretchFiles {
			if cut := string(lowest[i].Smallest.UserKey); span.From < cut && cut < span.To {
				stretches, span.From = append(stretches, Span{span.From, cut}), cut
			}
		}
		stretches = append(stretches, span)
	}
	return stretches, nil
}

func (d *database) Reclaim(spans []Span) error {
	return d.use(func() error {
		all := slices.Clone(spans)
		for _, span := range spans {
			all = append(all, span.pieces())
		}
		stretches, err := d.inStretches(all)
		if err != nil {
			return d.files.explain(err)
		}
		for _, span := range stretches {
			// After a failure Pebble retries its own merges for ever, so this one may never get its turn.
			if err := d.db.Compact(d.files.working, []byte(span.From), []byte(span.To), false); err != nil {
				return d.files.explain(err)
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.mustReopen = d.mustReopen || len(spans) > 0
		return nil
	})
}

// ReclaimSoon goes by all that lies above the lowest level, and not by the spans. Their merges wait for
// others, and draw in any file that overlaps one of theirs.
func (d *database) ReclaimSoon(spans []Span) error {
	if len(spans) == 0 {
		return d.Err()
	}
	var bytes uint64
	err := d.use(func() error {
		levels := d.db.Metrics().Levels
		for _, level := range levels[:len(levels)-1] {
			bytes += uint64(level.TablesSize)
		}
		for _, span := range spans {
			own, err := d.db.EstimateDiskUsage([]byte(span.From), []byte(span.To))
			bytes += own
			if err != nil {
				return d.files.explain(err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if bytes <= d.promptBytes {
		return d.Reclaim(spans)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.leftovers = append(d.leftovers, slices.Clone(spans)); len(d.leftovers) == 1 {
		go d.reclaimLeftovers(d.leftovers[0])
	}
	return nil
}

func (d *database) reclaimLeftovers(spans []Span) {
	for spans != nil && d.Reclaim(spans) == nil { // Err reports a failure, and Reclaiming then stays true.
		d.mu.Lock()
		d.leftovers, spans = d.leftovers[1:], nil
		if len(d.leftovers) > 0 {
			spans = d.leftovers[0]
		}
		d.mu.Unlock()
	}
}

func (d *database) Reclaiming() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.leftovers) > 0
}
