//go:build amd64 || arm64

package prefetch

// Go has no such instruction outside its runtime. A load whose value is dropped will not do: the
// processor cannot go far past it, and it is a race.
//
//go:noescape
func fetch(spans *Span, count int)
