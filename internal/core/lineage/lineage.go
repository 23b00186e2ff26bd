package lineage

import (
	"cmp"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/storage"
)

// maxTermCount bounds a Lineage. A copy that is more terms behind gets a whole snapshot instead of a delta.
const maxTermCount = 32

// Lineage has the last position of each term that precedes the last term of a committed history. It is immutable.
//
// Unless it is truncated, it starts at the creation of the range or at the upgrade from disk format 1, whose terms
// have no nonce and are taken on trust.
type Lineage struct {
	termEnds    []storage.Position // Ascending.
	isTruncated bool
}

// Unrelated is the lineage of a history that continues no copy.
var Unrelated = Lineage{isTruncated: true}

// Relation says where a committed position lies relative to a committed history.
type Relation uint8

const (
	// Contained means that the history has the position.
	Contained Relation = iota
	// Ahead means that the history may reach the position later.
	Ahead
	// Conflicting means that no continuation of the history has the position.
	Conflicting
	// Unknown means that the position is older than the lineage.
	Unknown
)

// AddTermEnd returns the lineage of a history that continues after end in a higher term.
func (l Lineage) AddTermEnd(end storage.Position) Lineage {
	if len(l.termEnds) >= maxTermCount {
		l.termEnds, l.isTruncated = l.termEnds[1:], true
	}
	l.termEnds = append(slices.Clip(l.termEnds), end)
	return l
}

// searchTerm returns the index of the first end with at least that term.
func (l Lineage) searchTerm(term uint64) int {
	index, _ := slices.BinarySearchFunc(l.termEnds, term, func(end storage.Position, term uint64) int { return cmp.Compare(end.Term, term) })
	return index
}

// GetPrefix returns the lineage of the prefix of the history that ends at last.
func (l Lineage) GetPrefix(last storage.Position) Lineage {
	l.termEnds = l.termEnds[:l.searchTerm(last.Term)]
	return l
}

// GetEndBefore returns the last position of the highest term below term, or zero.
func (l Lineage) GetEndBefore(term uint64) storage.Position {
	if index := l.searchTerm(term); index > 0 {
		return l.termEnds[index-1]
	}
	return storage.Position{}
}

// CanEndAt reports whether l can be the lineage of a history that ends at last.
func (l Lineage) CanEndAt(last storage.Position) bool {
	return !slices.ContainsFunc(l.termEnds, func(end storage.Position) bool { return end.Term >= last.Term || end.Index >= last.Index })
}

// LocatePosition compares position with the history that ends at last. Every history contains the zero position.
func (l Lineage) LocatePosition(position, last storage.Position) Relation {
	if position.Index == 0 {
		return Contained
	}
	if position.Term >= last.Term && position.Index > last.Index {
		return Ahead
	}
	endIndex, end := l.searchTerm(position.Term), last
	if endIndex < len(l.termEnds) {
		end = l.termEnds[endIndex]
	}
	switch {
	case position.Term == end.Term && position.Index <= end.Index:
		return Contained
	case endIndex > 0 || position.Term >= end.Term || position.Index >= end.Index:
		return Conflicting
	case l.isTruncated || position.Term>>nonceBits != 0:
		return Unknown
	default:
		return Contained
	}
}

// AppendTo appends the encoding of l, which is part of the disk format.
func (l Lineage) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, wire.EncodeBool(l.isTruncated), uint64(len(l.termEnds)))
	for _, end := range l.termEnds {
		buffer = wire.AppendUvarints(buffer, end.Term, end.Index)
	}
	return buffer
}

// Read decodes the output of AppendTo.
func Read(reader *wire.Reader) Lineage {
	l := Lineage{isTruncated: reader.ReadBool()}
	var previous storage.Position
	for range reader.ReadCount() {
		end := storage.Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
		if end.Term <= previous.Term || end.Index <= previous.Index || len(l.termEnds) == maxTermCount {
			reader.Fail()
			return Lineage{}
		}
		l.termEnds, previous = append(l.termEnds, end), end
	}
	return l
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l Lineage) MarshalBinary() ([]byte, error) { return l.AppendTo(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *Lineage) UnmarshalBinary(data []byte) error {
	reader := wire.NewReader(data)
	*l = Read(&reader)
	return reader.GetError()
}
