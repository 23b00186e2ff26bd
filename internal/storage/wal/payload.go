package wal

import (
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// checkpoint is the first frame of a segment. It holds the whole state of the log except for entries, so replay can
// start at any segment.
type checkpoint struct {
	storeID uint64
	verdict Verdict
	// firstSegmentNumber is the oldest segment that the log still needs.
	firstSegmentNumber uint64
	ranges             []rangeSummary
	// relocatedEntries are the live entries of the segments that this checkpoint makes obsolete.
	relocatedEntries []rangeEntry
}

type rangeSummary struct {
	rangeID               topology.RangeID
	hasBase, isRecovering bool
	entryCount            uint64
	hardState             storage.HardState
	base                  storage.LogBase
	metadata              []byte // Since format 2.
}

type rangeEntry struct {
	rangeID topology.RangeID
	storage.LogEntry
}

func appendCheckpoint(buffer []byte, state *checkpoint) []byte {
	buffer = wire.AppendUvarints(buffer, state.storeID, uint64(state.verdict), state.firstSegmentNumber)
	buffer = wire.AppendUvarints(wire.AppendBytes(buffer, nil), uint64(len(state.ranges))) // Format 2 has an unused byte string.
	for _, summary := range state.ranges {
		buffer = wire.AppendUvarints(buffer, uint64(summary.rangeID), wire.EncodeBool(summary.hasBase),
			wire.EncodeBool(summary.isRecovering), summary.entryCount)
		buffer = wire.AppendBytes(appendBase(appendHardState(buffer, summary.hardState), summary.base), summary.metadata)
	}
	for _, entry := range state.relocatedEntries {
		buffer = appendEntry(wire.AppendUvarints(buffer, uint64(entry.rangeID)), entry.LogEntry)
	}
	return buffer
}

func decodeCheckpoint(payload []byte, version uint32) (checkpoint, error) {
	reader := wire.NewReader(payload)
	state := checkpoint{storeID: reader.ReadUvarint(), verdict: Verdict(reader.ReadUvarint()), firstSegmentNumber: reader.ReadUvarint()}
	if state.verdict > RolledBack {
		reader.Fail()
	}
	readOptionalBytes(&reader, version > 1)
	for range reader.ReadCount() {
		state.ranges = append(state.ranges, rangeSummary{
			rangeID: readRangeID(&reader), hasBase: reader.ReadBool(), isRecovering: reader.ReadBool(),
			entryCount: reader.ReadUvarint(), hardState: readHardState(&reader), base: readBase(&reader),
			metadata: readOptionalBytes(&reader, version > 1),
		})
	}
	for reader.HasMore() {
		state.relocatedEntries = append(state.relocatedEntries, rangeEntry{readRangeID(&reader), readEntry(&reader)})
	}
	return state, reader.GetError()
}

// The flags of an update. Format 1 has only flagClear.
const (
	flagClear = 1 << iota
	flagMetadata
	flagLimit
)

func appendUpdates(buffer []byte, updates []storage.LogUpdate) []byte {
	for _, update := range updates {
		flags := flagClear*wire.EncodeBool(update.Clear) | flagMetadata*wire.EncodeBool(update.Metadata != nil)
		buffer = wire.AppendUvarints(buffer, uint64(update.Range), flags, wire.EncodeBool(update.Base != nil))
		if update.Base != nil {
			buffer = appendBase(buffer, *update.Base)
		}
		buffer = wire.AppendUvarints(buffer, uint64(len(update.Entries)))
		for _, entry := range update.Entries {
			buffer = appendEntry(buffer, entry)
		}
		buffer = appendHardState(buffer, update.HardState)
		if update.Metadata != nil {
			buffer = wire.AppendBytes(buffer, update.Metadata)
		}
	}
	return buffer
}

func decodeUpdates(payload []byte) ([]storage.LogUpdate, error) {
	reader := wire.NewReader(payload)
	var updates []storage.LogUpdate
	for reader.HasMore() {
		update := storage.LogUpdate{Range: readRangeID(&reader)}
		flags := reader.ReadUvarint()
		if flags >= flagLimit {
			reader.Fail()
		}
		update.Clear = flags&flagClear != 0
		if reader.ReadBool() {
			update.Base = new(readBase(&reader))
		}
		for range reader.ReadCount() {
			update.Entries = append(update.Entries, readEntry(&reader))
		}
		update.HardState = readHardState(&reader)
		update.Metadata = readOptionalBytes(&reader, flags&flagMetadata != 0)
		updates = append(updates, update)
	}
	return updates, reader.GetError()
}

// readOptionalBytes returns nil unless isPresent, and otherwise a copy that is not nil.
func readOptionalBytes(reader *wire.Reader, isPresent bool) []byte {
	if !isPresent {
		return nil
	}
	return append([]byte{}, reader.ReadBytes()...)
}

func readRangeID(reader *wire.Reader) topology.RangeID {
	rangeID := reader.ReadUvarint()
	if rangeID >= topology.SlotCount {
		reader.Fail()
	}
	return topology.RangeID(rangeID)
}

func readPosition(reader *wire.Reader) storage.Position {
	return storage.Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
}

func appendHardState(buffer []byte, state storage.HardState) []byte {
	return wire.AppendUvarints(buffer, state.Term, uint64(state.Vote), state.Commit)
}

func readHardState(reader *wire.Reader) storage.HardState {
	return storage.HardState{Term: reader.ReadUvarint(), Vote: topology.NodeID(reader.ReadUvarint()), Commit: reader.ReadUvarint()}
}

func appendBase(buffer []byte, base storage.LogBase) []byte {
	buffer = wire.AppendUvarints(buffer, base.Term, base.Index, uint64(len(base.Voters)))
	for _, voter := range base.Voters {
		buffer = wire.AppendUvarints(buffer, uint64(voter))
	}
	return buffer
}

func readBase(reader *wire.Reader) storage.LogBase {
	base := storage.LogBase{Position: readPosition(reader)}
	for range reader.ReadCount() {
		base.Voters = append(base.Voters, topology.NodeID(reader.ReadUvarint()))
	}
	return base
}

func appendEntry(buffer []byte, entry storage.LogEntry) []byte {
	return wire.AppendBytes(wire.AppendUvarints(buffer, entry.Term, entry.Index), entry.Data)
}

func readEntry(reader *wire.Reader) storage.LogEntry {
	return storage.LogEntry{Position: readPosition(reader), Data: reader.ReadBytes()}
}
