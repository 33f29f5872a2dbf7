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

// An Audience says who shares a result that follows from a query. A kept result is quicker, which shows that one of them asked.
// The zero Audience keeps nothing.
type Audience uint64

// Anyone is the Audience of a dataset whose analysts may learn what others have asked.
const Anyone Audience = 1

// Only returns the Audience of one user.
func Only(user uint32) Audience { return Anyone + 1 + Audience(user) }

type recentKey struct {
	audience Audience
	name     string
}

// Recent keeps results by audience and name, up to a total size. It forgets them all when the next would not fit.
type Recent[Value any] struct {
	Capacity int

	mutex sync.Mutex
	known map[recentKey]Value
	used  int
}

// Get returns the result with a name, which it computes if it does not have it.
func (r *Recent[Value]) Get(audience Audience, name string, compute func() (value Value, size int)) Value {
	key := recentKey{audience, name}
	r.mutex.Lock()
	value, found := r.known[key]
	r.mutex.Unlock()
	if found {
		return value
	}
	value, size := compute()
	if audience == 0 {
		return value
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if size += len(name); r.known == nil || r.used+size > r.Capacity {
		r.known, r.used = map[recentKey]Value{}, 0
	}
	r.known[key], r.used = value, r.used+size
	return value
}
