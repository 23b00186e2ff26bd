package replica

import "container/heap"

// heapOrder selects the key of an operationHeap. An operation is in at most one heap of each order.
type heapOrder interface {
	isBefore(first, second *operation) bool
	getIndex(op *operation) *heapIndex
}

// heapIndex is one more than an operation's index in a heap, or zero if it is in none.
type heapIndex int

type targetOrder struct{}

func (targetOrder) isBefore(first, second *operation) bool {
	return first.target.IsBefore(second.target)
}
func (targetOrder) getIndex(op *operation) *heapIndex { return &op.waiterIndex }

type deadlineOrder struct{}

func (deadlineOrder) isBefore(first, second *operation) bool { return first.deadline < second.deadline }
func (deadlineOrder) getIndex(op *operation) *heapIndex      { return &op.timeoutIndex }

// operationHeap holds waiting operations, so that no event costs time for those that it does not concern.
type operationHeap[Order heapOrder] []*operation

// addOperation does nothing if the heap has op.
func (h *operationHeap[Order]) addOperation(op *operation) {
	if *h.getIndex(op) == 0 {
		heap.Push(h, op)
	}
}

// removeOperation does nothing if the heap lacks op.
func (h *operationHeap[Order]) removeOperation(op *operation) {
	if index := *h.getIndex(op); index != 0 {
		heap.Remove(h, int(index)-1)
	}
}

func (operationHeap[Order]) getIndex(op *operation) *heapIndex {
	var order Order
	return order.getIndex(op)
}

func (h operationHeap[Order]) Len() int { return len(h) }

func (h operationHeap[Order]) Less(first, second int) bool {
	var order Order
	return order.isBefore(h[first], h[second])
}

func (h operationHeap[Order]) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	*h.getIndex(h[first]), *h.getIndex(h[second]) = heapIndex(first+1), heapIndex(second+1)
}

func (h *operationHeap[Order]) Push(element any) {
	op := element.(*operation)
	*h = append(*h, op)
	*h.getIndex(op) = heapIndex(len(*h))
}

func (h *operationHeap[Order]) Pop() any {
	lastIndex := len(*h) - 1
	op := (*h)[lastIndex]
	(*h)[lastIndex], *h, *h.getIndex(op) = nil, (*h)[:lastIndex], 0
	return op
}
