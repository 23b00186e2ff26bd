package resp

import (
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hasPoller = true

// maxEventsPerTurn is the number of events after which a loop lets the runtime poll the node's other sockets.
const maxEventsPerTurn = 64

// poller is a level-triggered epoll instance. It waits in the runtime's poller, so it holds no thread while idle.
type poller struct {
	descriptor int
	file       *os.File
	events     [1024]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, true) // It fails only on an invalid descriptor.
	p := &poller{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}
	// This fails if the runtime could not register the descriptor.
	if err := p.file.SetReadDeadline(time.Time{}); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) addSocket(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// removeSocket cannot fail for a socket that was added and is open.
func (p *poller) removeSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

func (p *poller) close() { _ = p.file.Close() }

// pollUntil passes readable sockets to serveBatch, which must drain or remove each, until deadline.
func (p *poller) pollUntil(deadline time.Time, serveBatch func(descriptors []int)) {
	_ = p.file.SetReadDeadline(deadline) // newPoller has checked it.
	rawFile, _ := p.file.SyscallConn()   // It fails only on a nil file.
	descriptors := make([]int, 0, MaxPrefetchCount)
	_ = rawFile.Read(func(uintptr) bool {
		for eventCount := 0; ; {
			result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
				uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
			if errno != 0 {
				return true
			}
			for events := range slices.Chunk(p.events[:result], MaxPrefetchCount) {
				descriptors = descriptors[:0]
				for _, event := range events {
					descriptors = append(descriptors, int(event.Fd))
				}
				serveBatch(descriptors)
			}
			// After a partial list, every later event signals the runtime's poller again.
			if eventCount += int(result); int(result) < len(p.events) && (result == 0 || eventCount >= maxEventsPerTurn) {
				return false
			}
			if int(result) == len(p.events) && time.Now().After(deadline) {
				return true
			}
		}
	})
}
