package image

/*
#include <malloc.h>

static void use_few_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 2);
#endif
}
*/
import "C"

// With cgo, Pebble's cache is in C's heap. glibc gives each thread an arena, which keeps what was freed in it, so a
// cache would come to take several times its size.
func init() { C.use_few_arenas() }
