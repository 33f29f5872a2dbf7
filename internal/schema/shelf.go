package schema

import (
	"sync"
	"weak"
)

// A shelf finds the rows of an earlier revision's lookup, which only a job of that revision needs.
type shelf struct {
	mutex  sync.Mutex
	inUse  weak.Pointer[Lookup]
	reread func() *Dataset
}

// Shelved returns a copy whose lookups keep no rows in memory. Lookup.WithRows gets them from reread, which returns the equal of d.
func (d *Dataset) Shelved(reread func() *Dataset) *Dataset {
	shelved := *d
	shelved.Lookups = nil
	for _, lookup := range d.Lookups {
		bare := &Lookup{Name: lookup.Name, shelf: &shelf{inUse: weak.Make(lookup), reread: reread}}
		bare.digested.Do(func() { bare.digest = lookup.Digest() })
		for _, column := range lookup.Columns {
			bare.Columns = append(bare.Columns, LookupColumn{Name: column.Name, Type: column.Type})
		}
		shelved.Lookups = append(shelved.Lookups, bare)
	}
	return &shelved
}

// WithRows returns the lookup with its values, even if it is shelved. It returns the same one for as long as anybody holds that.
func (l *Lookup) WithRows() *Lookup {
	if l.shelf == nil {
		return l
	}
	l.shelf.mutex.Lock()
	defer l.shelf.mutex.Unlock()
	whole := l.shelf.inUse.Value()
	if whole == nil {
		whole = l.shelf.reread().Lookup(l.Name)
		l.shelf.inUse = weak.Make(whole)
	}
	return whole
}
