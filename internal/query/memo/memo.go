// Package memo remembers what planning works out from a schema, such as the index of a long list of codes.
package memo

import (
	"runtime"
	"sync"
	"weak"
)

// Of returns a function that gives compute's result, and keeps that for as long as its argument is in use.
// The argument must never change, and the result must not point to it.
func Of[Key, Value any](compute func(*Key) Value) func(*Key) Value {
	var known sync.Map
	return func(from *Key) Value {
		key := weak.Make(from)
		value, found := known.Load(key)
		if !found {
			if value, found = known.LoadOrStore(key, compute(from)); !found {
				runtime.AddCleanup(from, known.Delete, any(key))
			}
		}
		return value.(Value)
	}
}

// Recent keeps results by name, up to a total size. It forgets them all when the next would not fit.
type Recent[Value any] struct {
	Capacity int

	mutex sync.Mutex
	known map[string]Value
	used  int
}

// Get returns the result with a name, which it computes if it does not have it.
func (r *Recent[Value]) Get(name string, compute func() (value Value, size int)) Value {
	r.mutex.Lock()
	value, found := r.known[name]
	r.mutex.Unlock()
	if found {
		return value
	}
	value, size := compute()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if size += len(name); r.known == nil || r.used+size > r.Capacity {
		r.known, r.used = map[string]Value{}, 0
	}
	r.known[name], r.used = value, r.used+size
	return value
}
