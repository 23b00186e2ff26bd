//go:build unix && !linux

package resp

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const peerCloseEvent = unix.POLLHUP

// enableDrainReports does nothing: only Linux reports the remaining input with each receive.
func enableDrainReports(net.Conn) {}

func receiveBytes(descriptor int, buffer []byte) (size int, isDrained bool, err error) {
	size, err = syscall.Read(descriptor, buffer)
	return size, false, err
}

func sendBytes(descriptor int, data []byte) (int, error) { return syscall.Write(descriptor, data) }

// readSocketState reports nothing: only Linux has the age of the input.
func readSocketState(net.Conn) socketState { return socketState{} }
