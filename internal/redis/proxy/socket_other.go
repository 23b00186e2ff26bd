//go:build !linux

package proxy

import "syscall"

func receiveBytes(descriptor uintptr, buffer []byte) (int, error) {
	size, err := syscall.Read(int(descriptor), buffer)
	return max(size, 0), err
}

func sendBytes(descriptor uintptr, data []byte) (int, error) {
	size, err := syscall.Write(int(descriptor), data)
	return max(size, 0), err
}
