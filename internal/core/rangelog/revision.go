package rangelog

import (
	"encoding/binary"
	"slices"

	"leasekv/internal/clock"
	"leasekv/internal/core/field"
	"leasekv/internal/storage"
	"leasekv/internal/wire"
)

// Evaluation is the input of a command whose result depends on a relative deadline that is not final. Its entry is not
// visible until a RevisionEntry has decided it.
type Evaluation struct {
	Payload []byte
	Time    clock.Interval
	Records []storage.Write
}

// EncodeProvisional prefixes the data of a command entry with its input.
func EncodeProvisional(input *Evaluation, command []byte) []byte {
	data := wire.AppendBytes([]byte{byte(provisionalPrefix)}, input.Payload)
	data = wire.AppendUvarints(data, uint64(input.Time.Earliest), uint64(input.Time.Latest), uint64(len(input.Records)))
	for index := range input.Records {
		data = field.AppendWrite(binary.AppendUvarint(data, input.Records[index].Version), &input.Records[index])
	}
	return append(data, command[1:]...)
}

func (e *Entry) readEvaluation(reader *wire.Reader) {
	e.Kind = CommandEntry
	e.Input = &Evaluation{Payload: reader.ReadBytes(), Time: clock.Interval{Earliest: int64(reader.ReadUvarint()), Latest: int64(reader.ReadUvarint())}}
	for range reader.ReadCount() {
		record := field.ReadWrite(reader, reader.ReadUvarint())
		e.Input.Records = append(e.Input.Records, record)
		e.Keys.addHash(HashKey(record.Key)) // A revision may write any key of the request.
	}
}

// EncodeRevision returns the data of an entry that replaces earlier results, and makes those up to decidedIndex final.
func EncodeRevision(decidedIndex uint64, replacements []*Entry) []byte {
	data := wire.AppendUvarints([]byte{byte(RevisionEntry)}, decidedIndex, uint64(len(replacements)))
	for _, next := range replacements {
		data = wire.AppendBytes(binary.AppendUvarint(data, next.Index), next.Data)
	}
	return data
}

func (e *Entry) readRevision(reader *wire.Reader) {
	e.decidedIndex, e.replacements = reader.ReadUvarint(), map[uint64]*Entry{}
	for range reader.ReadCount() {
		replacement, err := DecodeEntry(storage.Position{Index: reader.ReadUvarint()}, reader.ReadBytes())
		if err != nil {
			reader.Fail()
			return
		}
		e.replacements[replacement.Index] = replacement
	}
}

// ApplyRevisions returns entries with the results of the revisions among them. Data stays as it was proposed.
func ApplyRevisions(entries []*Entry) []*Entry {
	entries = slices.Clone(entries)
	for revisionIndex, revision := range entries {
		if revision.Kind != RevisionEntry {
			continue
		}
		for index, original := range entries[:revisionIndex] {
			if original.Input == nil {
				continue
			}
			revised := *original
			if next := revision.replacements[original.Index]; next != nil {
				revised.Writes, revised.Reply, revised.DeadlineEffects, revised.Stamp = next.Writes, next.Reply, next.DeadlineEffects, next.Stamp
				revised.Input, revised.RevisedData = next.Input, next.Data
			}
			if original.Index <= revision.decidedIndex {
				revised.Input = nil
			}
			entries[index] = &revised
		}
	}
	return entries
}
