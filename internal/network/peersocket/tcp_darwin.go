package peersocket

import "syscall"

func (DialRequest) configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}
