package catalog

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/cespare/xxhash/v2"

	"ration/internal/schema"
)

// A node decodes each schema for its copy of the catalog, and again for its replica. Many datasets also have the same
// published code lists. So a process keeps equal lists once, for as long as some dataset's newest schema has them.

// A codeList is immutable.
type codeList struct{ values []string }

// codeLists has a weak.Pointer[codeList] for the hash of each list's values.
var codeLists sync.Map

// leastSharedValues spares short lists the bookkeeping.
const leastSharedValues = 256

// shareList makes a list use the memory of an equal one. The caller keeps the result for as long as that is to last.
func shareList(values *[]string) *codeList {
	if len(*values) < leastSharedValues {
		return nil
	}
	hash := xxhash.New()
	for _, value := range *values {
		_, _ = hash.WriteString(value)
	}
	key := hash.Sum64()
	var list *codeList
	if known, found := codeLists.Load(key); found {
		list = known.(weak.Pointer[codeList]).Value()
	}
	if list == nil || !slices.Equal(list.values, *values) {
		list = &codeList{slices.Clip(slices.Clone(*values))} // without the room that decoding left
		pointer := weak.Make(list)
		codeLists.Store(key, pointer)
		runtime.AddCleanup(list, func(key uint64) { codeLists.CompareAndDelete(key, pointer) }, key)
	}
	*values = list.values
	return list
}

// shareLists is for a schema that nobody else has yet, apart from the lookups that it has of an earlier one, which may be nil.
func (d *schemaHistory) shareLists(earlier *schema.Dataset) {
	d.lists = nil
	for _, column := range d.Schema.Columns() {
		d.lists = append(d.lists, shareList(&column.Values))
	}
	for _, lookup := range d.Schema.Lookups {
		if earlier != nil && earlier.Lookup(lookup.Name) == lookup {
			continue
		}
		for i := range lookup.Columns {
			d.lists = append(d.lists, shareList(&lookup.Columns[i].Values))
		}
	}
}
