package ingest

import (
	"bytes"
	"fmt"
	"sync"

	"ration/internal/schema"
)

// joinedIDs finds two IDs of a file that are stored as one patient, but may be two people. They
// may if the steward vouches for that after the dataset has settled that case and zeros don't
// count, or if they are of mixed case, as IDs in base 62 are, or hexadecimal such as a01 and a1.
type joinedIDs struct {
	mutex sync.Mutex
	first map[uint64]writtenID // by the patient's hash
}

type writtenID struct {
	hash uint64 // of the spelling that an exact dataset would store
	line int64
}

// checkStayApart checks the rows in suspects.
func (c *coder) checkStayApart() error {
	if len(c.suspects) == 0 {
		return nil
	}
	key, joined := len(c.layout.fields), &c.layout.joined
	exactly := idSpeller{rules: schema.OneFormIDRules, exact: true, vouched: true}
	joined.mutex.Lock()
	defer joined.mutex.Unlock()
	if joined.first == nil {
		joined.first = map[uint64]writtenID{}
	}
	for _, i := range c.suspects {
		row := c.selected[i]
		id, shape, err := exactly.spell(c.batch.Columns[key][row], c.batch.Kinds[key])
		if err != nil || shape.Tail.Width == uuidDigits && !shape.NotHex {
			continue // only an earlier release's rules let it in, or no spelling of it is another's
		}
		if !c.ids.vouched && shape.Letters == upperCase {
			id = bytes.ToLower(id)
		}
		this := writtenID{c.plan.hash(id), c.batch.Lines[row]}
		if first, seen := joined.first[c.hashes[i]]; !seen {
			joined.first[c.hashes[i]] = this
		} else if first.hash != this.hash {
			return c.errJoined(min(first.line, this.line), max(first.line, this.line))
		}
	}
	return nil
}

func (c *coder) errJoined(first, second int64) error {
	advice := "this dataset's earlier loads have settled that they are one patient, whatever --exact-ids says; " +
		"write them alike if they are, or give them IDs that differ in more than that if they aren't"
	if !c.ids.vouched && len(c.plan.options.IDForm.Shapes) == 0 {
		advice = "would be stored as one patient; give --exact-ids if they are two people, or write them alike if they aren't"
	}
	return fmt.Errorf("the IDs on %s and %s differ in case or zeros, and %s",
		c.layout.file.Where(first), c.layout.file.Where(second), advice)
}

// hasBothCasesAfterADigit tells an ID in base 62 from one that only has a prefix or a name in it.
func hasBothCasesAfterADigit(id []byte) bool {
	var cases letterCase
	afterDigit := false
	for _, b := range id {
		switch {
		case traits[b]&traitMarks != 0:
			cases, afterDigit = 0, false
		case b-'0' <= 9:
			afterDigit = true
		case afterDigit:
			cases |= letterCase(traits[b]) & (lowerCase | upperCase)
		}
		if cases == lowerCase|upperCase {
			return true
		}
	}
	return false
}
