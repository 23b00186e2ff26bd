package transport

import "syscall"

func configureOutboundSocket(_, _ string, _ syscall.RawConn) error { return nil }

// getLostSegmentCount is not implemented on Darwin, which therefore reacts to emulated loss only.
func (s *socket) getLostSegmentCount() (count int, isValid bool) { return 0, false }

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}
