//go:build !linux

package tcpdial

import "syscall"

// AllowPortReuse does nothing, because only the listener needs SO_REUSEADDR on this system.
func AllowPortReuse(_, _ string, _ syscall.RawConn) error { return nil }
