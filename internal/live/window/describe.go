package window

// Parent is the window whose own scan a child takes its rows from. It is nil for a root, and for a
// child of a common parent or of one whose subscriber has left.
func (w *Window) Parent() *Window {
	if !w.IsChild() || w.taps[0].source.founder() == nil {
		return nil
	}
	return w.taps[0].source.founder().window
}

// Children lists the windows that take their rows from this one.
func (w *Window) Children() (children []*Window) {
	for _, other := range w.set.windows {
		if other != w && other.Parent() == w {
			children = append(children, other)
		}
	}
	return children
}

// HeldBytes is what the window counts towards Limits.HeldBytes.
func (w *Window) HeldBytes() int { return w.heldBytes }

// Bytes is about what the node holds for the set, with all that its policies need.
func (set *Set) Bytes() int { return set.bytes }

// LookedAt counts the rows that all work with this Pass has looked at, hidden ones too. A row counts
// once for each operator that handles it.
func (p *Pass) LookedAt() int { return p.lookedBefore + p.lookedAt }

// charge reports the work since the last charge as a window's.
func (p *Pass) charge(w *Window) {
	if p.grow(w); p.job.Observe != nil {
		p.job.Observe(w)
	}
}

// chargeSource reports the work on a shared source as its founder's, or else as one child's.
func (p *Pass) chargeSource(s *source) {
	switch {
	case len(s.taps) == 0:
	case s.founder() != nil:
		p.charge(s.founder().window)
	default:
		p.charge(s.taps[0].window)
	}
}

// Len is the number of rows in the result.
func (w *Window) Len() int { return w.len() }
