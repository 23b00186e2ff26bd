package sim

import "fmt"

// startLoggedRead pipelines a write, a read and a write of key, as the client server does for one connection.
func (s *simulation) startLoggedRead(p *process, target *slot, key int) {
	previous := s.startCommand(p, target, step{setStep, key})
	read := s.newOperation(p, target, step{getStep, key})
	read.previousWrite = previous
	s.startOperation(read)
	read.nextWrite = s.startCommand(p, target, step{setStep, key})
}

// checkLoggedReads requires that each logged read shows a version between the writes that surround it.
func (s *simulation) checkLoggedReads(target *slot, effects map[int64]appliedWrite) {
	for _, read := range target.operations {
		if read.previousWrite == nil {
			continue
		}
		var writerID int64
		if _, err := fmt.Sscanf(read.reply, "$%d\r\n%d", new(int), &writerID); err != nil {
			continue // The read failed, or the key was absent.
		}
		s.result.Counts["logged read"]++
		version := effects[writerID].version
		next, isNextApplied := effects[read.nextWrite.id]
		if version < effects[read.previousWrite.id].version || isNextApplied && version >= next.version {
			s.failf("reordered-read", "%v shows index %d, but is between %v and %v", read, version, read.previousWrite, read.nextWrite)
		}
	}
}
