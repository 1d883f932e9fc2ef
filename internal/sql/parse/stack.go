package parse

/*
#include <stdint.h>
#include <stddef.h>

int fanlight_run_on_stack(size_t bytes, uintptr_t handle);
*/
import "C"

import (
	"runtime/cgo"
	"syscall"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// stackPerToken is about four times what the parser takes for a level of a tree.
const stackPerToken = 4 << 10

// withStackFor calls the parser on a stack that holds a tree with a level for each token.
// So a text that deceives the estimate of its height kills nothing.
func withStackFor[T any](tokens int, parser func() (T, error)) (tree T, err error) {
	if tokens <= maxDepth {
		return parser()
	}
	handle := cgo.NewHandle(func() { tree, err = parser() })
	defer handle.Delete()
	if code := C.fanlight_run_on_stack(C.size_t(tokens*stackPerToken), C.uintptr_t(handle)); code != 0 {
		return tree, sqlerr.New(sqlerr.InsufficientResources, "cannot start a thread to parse the statement: %v", syscall.Errno(code))
	}
	return tree, err
}

// The C code that Go calls from here runs on the stack of the thread that called this.
//
//export fanlightRunHandle
func fanlightRunHandle(handle C.uintptr_t) { cgo.Handle(handle).Value().(func())() }
