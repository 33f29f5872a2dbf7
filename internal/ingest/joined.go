package ingest

import (
	"fmt"
	"sync"

	"ration/internal/schema"
)

// joinedIDs finds two IDs of a file that are stored as one patient. That matters if the steward
// vouches that they are two people, after the dataset has settled that case and zeros don't count.
type joinedIDs struct {
	mutex sync.Mutex
	first map[uint64]writtenID // by the patient's hash
}

type writtenID struct {
	hash uint64 // of the spelling that an exact dataset would store
	line int64
}

// checkStayApart checks the selected rows, whose patients have been hashed.
func (c *coder) checkStayApart() error {
	key, joined := len(c.layout.fields), &c.layout.joined
	exactly := idSpeller{rules: schema.OneFormIDRules, exact: true, vouched: true}
	joined.mutex.Lock()
	defer joined.mutex.Unlock()
	if joined.first == nil {
		joined.first = map[uint64]writtenID{}
	}
	for i, row := range c.selected {
		id, shape, err := exactly.spell(c.batch.Columns[key][row], c.batch.Kinds[key])
		if err != nil || shape.UUID {
			continue // only an earlier release's rules let it in, or no spelling of it is another's
		}
		this := writtenID{c.plan.hash(id), c.batch.Lines[row]}
		if first, seen := joined.first[c.hashes[i]]; !seen {
			joined.first[c.hashes[i]] = this
		} else if first.hash != this.hash {
			return fmt.Errorf("the IDs on %s and %s differ, so --exact-ids says that they are two people, but this dataset's earlier "+
				"loads have settled that they are one patient; write them alike if they are, give them IDs that differ in more than "+
				"case or zeros if they aren't, %s",
				c.layout.file.Where(min(first.line, this.line)), c.layout.file.Where(max(first.line, this.line)), confirmBadValues)
		}
	}
	return nil
}
