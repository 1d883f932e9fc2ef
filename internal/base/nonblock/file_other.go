//go:build !linux

package nonblock

import "os"

// ReadAt is file.ReadAt.
func ReadAt(file *os.File, p []byte, offset int64) (int, error) { return file.ReadAt(p, offset) }

// Scatter does nothing.
func Scatter(*os.File) {}
