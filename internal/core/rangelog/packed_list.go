package rangelog

import "slices"

// packedChunkLength bounds the entries that a change copies. A single array of a busy range had tens of megabytes, and
// each reallocation stalled the engine.
const packedChunkLength = 1024

// packedEntries is the sequence head, chunks, tail. A copy shares the arrays, so no element is overwritten.
type packedEntries struct {
	tail   []packedEntry   // At most packedChunkLength.
	chunks [][]packedEntry // Each has packedChunkLength.
	head   []packedEntry   // The rest of a chunk whose prefix was dropped.
}

func (p *packedEntries) getLength() int {
	return len(p.head) + len(p.chunks)*packedChunkLength + len(p.tail)
}

func (p *packedEntries) getEntry(offset int) packedEntry {
	if offset < len(p.head) {
		return p.head[offset]
	}
	offset -= len(p.head)
	if chunkIndex := offset / packedChunkLength; chunkIndex < len(p.chunks) {
		return p.chunks[chunkIndex][offset%packedChunkLength]
	}
	return p.tail[offset-len(p.chunks)*packedChunkLength]
}

func (p *packedEntries) appendEntry(next packedEntry) {
	if len(p.tail) == packedChunkLength {
		p.chunks, p.tail = append(p.chunks, p.tail), make([]packedEntry, 0, packedChunkLength)
	}
	p.tail = append(p.tail, next)
}

// dropPrefix requires count <= getLength().
func (p *packedEntries) dropPrefix(count int) {
	if count <= len(p.head) {
		p.head = dropElements(p.head, count, 0)
		return
	}
	count -= len(p.head)
	if chunkIndex := count / packedChunkLength; chunkIndex < len(p.chunks) {
		p.head, p.chunks = slices.Clone(p.chunks[chunkIndex][count%packedChunkLength:]), slices.Clone(p.chunks[chunkIndex+1:])
	} else {
		*p = packedEntries{tail: dropElements(p.tail, count-len(p.chunks)*packedChunkLength, 0)}
	}
}

// dropSuffix keeps the first length entries. Later changes do not affect an earlier copy.
func (p *packedEntries) dropSuffix(length int) {
	if length <= len(p.head) {
		*p = packedEntries{head: p.head[:length]}
		return
	}
	length -= len(p.head)
	chunkCount := min(length/packedChunkLength, len(p.chunks))
	if chunkCount < len(p.chunks) {
		p.tail = p.chunks[chunkCount]
	}
	p.chunks, p.tail = slices.Clip(p.chunks[:chunkCount]), slices.Clip(p.tail[:length-chunkCount*packedChunkLength])
}
