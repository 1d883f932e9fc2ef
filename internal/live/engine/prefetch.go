package engine

import (
	"reflect"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/live/window"
)

// noteMemory tells a window and its set what an update went through. A user hears something about once
// a second, and by then none of that is in a cache.
func (sc *scope) noteMemory(w *window.Window, sub *subscription) {
	s := sub.session
	w.Beside = [...]prefetch.Span{prefetch.Of(sub.view), prefetch.Of(sub)}
	sc.set.Beside = [...]prefetch.Span{
		prefetch.Of(sc), prefetch.Bytes(s, unsafe.Offsetof(s.who)), prefetch.Items(s.step.Updates), prefetch.Behind(reflect.ValueOf(s.sink)),
	}
}

// prefetch asks for the memory that a visit begins with.
func (v *visit) prefetch() {
	prefetch.Of(v.scope).Fetch()
	prefetch.Bytes(v.inbox, unsafe.Sizeof(window.Set{})).Fetch() // It is the start of its set.
	prefetch.All(v.scope.set.Beside[:])
}
