#include <pthread.h>

#include "_cgo_export.h"

static void *run(void *handle) {
	fanlightRunHandle((uintptr_t)handle);
	return NULL;
}

// Runs a Go function on a new thread with a stack of the given size, and waits for it.
int fanlight_run_on_stack(size_t bytes, uintptr_t handle) {
	const size_t page = 64 << 10; // Some systems take only whole pages.
	pthread_attr_t attributes;
	pthread_t thread;
	int code = pthread_attr_init(&attributes);
	if (code != 0) {
		return code;
	}
	code = pthread_attr_setstacksize(&attributes, (bytes / page + 1) * page);
	if (code == 0) {
		code = pthread_create(&thread, &attributes, run, (void *)handle);
	}
	pthread_attr_destroy(&attributes);
	return code != 0 ? code : pthread_join(thread, NULL);
}
