package proxy

// queue allocates nothing for one element, and keeps no array once it is empty. It must not be copied.
type queue[T any] struct {
	elements []T
	first    [1]T
}

func (q *queue[T]) pushBack(element T) {
	if len(q.elements) == 0 {
		q.elements = q.first[:0]
	}
	q.elements = append(q.elements, element)
}

func (q *queue[T]) popFront() T {
	element := q.elements[0]
	clear(q.elements[:1])
	clear(q.first[:])
	if q.elements = q.elements[1:]; len(q.elements) == 0 {
		q.elements = nil
	}
	return element
}
