package admission

import "container/heap"

// place is an item's position in a queue, counted from 1. It is 0 outside one.
type place struct{ position int }

func (p *place) at() *place   { return p }
func (p *place) queued() bool { return p.position > 0 }

type queueable[T any] interface {
	at() *place
	before(other T) bool
}

// queue is a priority queue whose items can be moved and removed.
type queue[T queueable[T]] []T

// put adds an item, or moves one whose priority has changed.
func (q *queue[T]) put(item T) {
	if item.at().queued() {
		heap.Fix(q, item.at().position-1)
	} else {
		heap.Push(q, item)
	}
}

func (q *queue[T]) remove(item T) {
	if item.at().queued() {
		heap.Remove(q, item.at().position-1)
	}
}

// The methods below are for container/heap.

func (q *queue[T]) Len() int           { return len(*q) }
func (q *queue[T]) Less(i, j int) bool { return (*q)[i].before((*q)[j]) }

func (q *queue[T]) Swap(i, j int) {
	items := *q
	items[i], items[j] = items[j], items[i]
	items[i].at().position, items[j].at().position = i+1, j+1
}

func (q *queue[T]) Push(item any) {
	*q = append(*q, item.(T))
	item.(T).at().position = len(*q)
}

func (q *queue[T]) Pop() any {
	items, last := *q, len(*q)-1
	items[last].at().position = 0
	clear(items[last:])
	*q = items[:last]
	return nil
}
