package tcpdial

import (
	"cmp"
	"syscall"
)

// AllowPortReuse is a Control function of net.Dialer.
func AllowPortReuse(_, _ string, raw syscall.RawConn) (err error) {
	controlError := raw.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	})
	return cmp.Or(controlError, err)
}
