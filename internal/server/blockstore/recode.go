package blockstore

import (
	"errors"
	"runtime"

	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/schema"
)

// A block is laid out by the revision of the schema that its load had. An update rewrites every
// day, so a job meets another revision than its own only while that is under way, or if it was
// planned before the update and charged after it.

var errUnknownLoad = errors.New("the block's load is not in this node's catalog")

// builtWith returns the schema that a block is laid out by.
func builtWith(dataset *catalog.Dataset, k key) (*schema.Schema, error) {
	built := dataset.SchemaOfLoad(k.load)
	if built == nil {
		return nil, errUnknownLoad
	}
	return built, nil
}

// openAs returns a block in the layout of the Dataset value's schema. It keeps each other
// layout with the block, since no job pays for the time of recoding, and none may repeat it.
func (c *blockCopy) openAs(dataset *catalog.Dataset, memory *memory) (*image, error) {
	stored, err := c.open(dataset, memory)
	if err != nil || stored.schema.Revision == dataset.Schema.Revision {
		return stored, err
	}
	c.loading.Lock()
	defer c.loading.Unlock()
	for _, kept := range stored.recoded {
		if kept.schema.Revision == dataset.Schema.Revision {
			return kept, nil
		}
	}
	data, err := stored.block.Recode(stored.schema, dataset.Schema)
	if err != nil {
		return nil, err
	}
	recoded := &image{schema: dataset.Schema}
	if memory.hasRoom(len(data)) {
		room, err := allocate(memory, recoded, len(data))
		if err != nil {
			return nil, err
		}
		data = append(room[:0], data...)
		stored.recoded = append(stored.recoded, recoded)
	}
	recoded.block, err = column.Open(dataset.Schema, data)
	runtime.KeepAlive(stored)
	return recoded, err
}

// openFetched is openAs for a block from any node.
func openFetched(dataset *catalog.Dataset, k key, data []byte) (*column.Block, error) {
	built, err := builtWith(dataset, k)
	if err != nil {
		return nil, err
	}
	block, err := column.Open(built, data)
	if err != nil || built.Revision == dataset.Schema.Revision {
		return block, err
	}
	data, err = block.Recode(built, dataset.Schema)
	if err != nil {
		return nil, err
	}
	return column.Open(dataset.Schema, data)
}
