//go:build !linux

package faultsuite

import (
	"errors"
	"fmt"
)

func limitFileSize(pid int, _ uint64) error {
	return fmt.Errorf("limiting the file size of process %d needs Linux: %w", pid, errors.ErrUnsupported)
}
