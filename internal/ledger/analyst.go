package ledger

// An analyst's number is their place among the users, or from release 7 that and a tag of who they are.
// So two histories of the catalog don't give one number to two people. See journal/users-numbers.md.
const (
	taggedFlag = 1 << 30
	tagBits    = 14
	// With lastTaggedPlace, every tagged number is below budget.Buyer.
	lastTaggedPlace = taggedFlag>>tagBits - 2
)

// TaggedAnalyst returns the number of the user at a place, which counts from 1.
func TaggedAnalyst(place, hash uint32) uint32 {
	if place > lastTaggedPlace {
		return place
	}
	return taggedFlag | place<<tagBits | hash%(1<<tagBits)
}

// PlaceOf returns the number by which chains and exports know an analyst.
func PlaceOf(analyst uint32) uint32 {
	if place := (analyst - taggedFlag) >> tagBits; analyst >= taggedFlag && place <= lastTaggedPlace {
		return place
	}
	return analyst
}
