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
