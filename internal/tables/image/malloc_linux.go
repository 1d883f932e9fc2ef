package image

/*
#include <malloc.h>

static void use_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"

// With cgo, Pebble's cache is in C's heap. glibc gives each thread an arena, which keeps what was freed in it, so a
// cache of 128 MiB came to take 500.
func init() { C.use_one_arena() }
