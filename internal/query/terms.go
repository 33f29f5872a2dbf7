package query

import (
	"encoding/binary"
	"slices"

	"ration/internal/privacy"
)

// termsFormat is the first byte of Terms. The daily cost follows, and then each part's three fields, all as unsigned varints.
const termsFormat = 1

// Terms are what a charge pins of a plan that runs in lanes or has a wide charge. Neither follows from
// the request, since lanes depend on the loaded days. The zero value is for any other plan.
type Terms struct {
	dailyCost privacy.Rho
	parts     []partTerms
}

type partTerms struct {
	inLanes             bool
	timeCost, wholeLoss privacy.Rho
}

// Terms returns the plan's, as ReadTerms takes them. They are nil if it needs none.
func (p *Plan) Terms() []byte {
	if !slices.ContainsFunc(p.Parts(), func(part *Plan) bool { return part.Scan.InLanes() || part.wholeLoss > 0 }) {
		return nil
	}
	text := binary.AppendUvarint([]byte{termsFormat}, uint64(p.DailyCost))
	for _, part := range p.Parts() {
		text = append(text, byte(min(part.Scan.Gates, 1)))
		text = binary.AppendUvarint(binary.AppendUvarint(text, uint64(part.TimeCost)), uint64(part.wholeLoss))
	}
	return text
}

// ReadTerms reads what Plan.Terms returned.
func ReadTerms(text []byte) (terms Terms, err error) {
	if len(text) == 0 {
		return terms, nil
	}
	var numbers []privacy.Rho
	for rest := text[1:]; len(rest) > 0; {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			return terms, errOtherNoise
		}
		numbers, rest = append(numbers, privacy.Rho(number)), rest[size:]
	}
	const fields = 3
	if text[0] != termsFormat || len(numbers) < fields || len(numbers)%fields != 1 {
		return terms, errOtherNoise
	}
	terms.dailyCost = numbers[0]
	for part := range slices.Chunk(numbers[1:], fields) {
		terms.parts = append(terms.parts, partTerms{part[0] != 0, part[1], part[2]})
	}
	return terms, nil
}

// keepTo gives a charged plan, which has its noises, the jitter that the first part of some terms paid for. It fails if they paid for another plan.
func (p *pricer) keepTo(terms Terms) error {
	paid := terms.parts[0]
	if paid.inLanes != p.Scan.InLanes() || paid.timeCost < 1 || paid.wholeLoss > 0 && paid.wholeLoss < p.wholePatientLoss() {
		return errOtherNoise
	}
	p.DailyCost, p.TimeCost, p.wholeLoss = terms.dailyCost, paid.timeCost, paid.wholeLoss
	p.Scan.Jitter = p.timePrice().JitterOf(paid.timeCost)
	return nil
}
