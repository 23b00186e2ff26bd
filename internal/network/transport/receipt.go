package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// receiptReport says that the acceptor has read from the connection since its previous receipt, or is too busy to read.
// TCP's acknowledgements do not say that, because a proxy sends them itself.
const receiptReport = 2

// receiptState is the progress of a stream. Its byte counts are of plaintext, and include the handshake.
type receiptState struct {
	writtenByteCount, readByteCount atomic.Uint64
	isInWrite, isInRead             atomic.Bool

	// At the dialler.
	hasWritten, hasReceipt chan struct{}
	receiptCount           atomic.Uint64

	// At the acceptor.
	reportMutex      sync.Mutex
	receiptDelay     time.Duration // Zero if the stream sends no receipts.
	isReceiptPending atomic.Bool
}

// sendSignal does nothing if signals is full or nil.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// takeSignal reports whether signals had an element.
func takeSignal(signals <-chan struct{}) bool {
	select {
	case <-signals:
		return true
	default:
		return false
	}
}

// Read implements io.Reader.
func (s *stream) Read(buffer []byte) (int, error) {
	s.isInRead.Store(true)
	byteCount, err := s.readPlaintext(buffer)
	if byteCount > 0 && s.receiptDelay > 0 {
		s.scheduleReceipt()
	}
	s.isInRead.Store(false)
	s.readByteCount.Add(uint64(byteCount))
	return byteCount, err
}

// Write implements io.Writer. The count includes every byte that may reach the peer.
func (s *stream) Write(buffer []byte) (int, error) {
	s.isInWrite.Store(true)
	defer s.isInWrite.Store(false)
	sendSignal(s.hasWritten)
	byteCount, err := s.writePlaintext(buffer)
	s.writtenByteCount.Add(uint64(byteCount))
	return byteCount, err
}

// tryWrite is Write without blocking. If isFlushed is false, the next call must be Write, which reports any error.
func (s *stream) tryWrite(buffer []byte) (byteCount int, isFlushed bool) {
	if len(buffer) > 0 {
		sendSignal(s.hasWritten)
	}
	byteCount, isFlushed = s.tryWritePlaintext(buffer)
	s.writtenByteCount.Add(uint64(byteCount))
	return byteCount, isFlushed
}

// sendReport leaves a failed connection to its reader, which may still have bytes to deliver. Calls may be concurrent.
func (s *stream) sendReport(report byte) (isSent bool) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	_, err := s.Write([]byte{report})
	return err == nil
}

func (s *stream) scheduleReceipt() {
	if s.isReceiptPending.Swap(true) {
		return
	}
	time.AfterFunc(s.receiptDelay, func() {
		s.isReceiptPending.Store(false)
		if s.sendReport(receiptReport) && !s.isInRead.Load() {
			s.scheduleReceipt()
		}
	})
}

func (s *stream) recordReceipt() {
	s.receiptCount.Add(1)
	sendSignal(s.hasReceipt)
}

// isDelivering reports whether an accepted connection is receiving, or has received the dialler's writtenByteCount.
// It asks the kernel first, because after a pause of this process the reader may not have run yet.
func (s *stream) isDelivering(writtenByteCount uint64) bool {
	return !s.isClosed() && (s.connection.HasUnreadBytes() || s.isReceiptPending.Load() || s.readByteCount.Load() >= writtenByteCount)
}

func (s *stream) isClosed() bool { return takeSignal(s.closed) }
