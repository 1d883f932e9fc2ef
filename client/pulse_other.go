//go:build !linux

package client

import (
	"errors"
	"io"
	"time"
)

func kernelTicks(time.Duration) (io.ReadCloser, error) { return nil, errors.ErrUnsupported }
