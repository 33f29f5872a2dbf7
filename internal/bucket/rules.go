package bucket

// Rules are the ways in which a load is applied otherwise than release 0.4.0 did. Each load carries its own,
// since every copy of a bucket must keep the same rows, whenever it applies the load. See journal/rows-that-go.md.
type Rules uint32

// The rules.
const (
	// KeepsPlaces gives a removed row's place to the row that brings it again, or corrects it. ReplaceAll must then read what it removes.
	KeepsPlaces Rules = 1 << iota
	// KeepsApart takes the rows without a source for one more source's, so that the load is compared only with its own.
	KeepsApart
	// KeepsSpansWhole drops a span from all years after one that has no room for it. A void span then uses no day.
	KeepsSpansWhole
	// KeepsReserves keeps a source's row in a table of patients that shows another source's.
	KeepsReserves
	// RepeatsChoice takes a load that restores lost days for the very rows that they were given, so that the limits keep the same days again.
	RepeatsChoice
	// SparesReserves lets ReplaceAll replace only the rows that a table of patients shows.
	SparesReserves
	// DrawsRoom has the bucket write segments of format 7, from this load on.
	DrawsRoom
	// IsFinal says that the load's source has no span beyond the load's last year. A trial finds any: see Tally.Outlasts.
	IsFinal
	// ReturnsDays says that the rows with no source no longer include any that were a source's. Only release 0.5.0 set it, and only the catalog reads it.
	ReturnsDays
	// PairsLargeDays gives a corrected row its place however many of the patient's rows of the day are corrected.
	PairsLargeDays
	// DatesFirstRows records that a source had no rows on a day before its first load of that day. Only the catalog reads it.
	DatesFirstRows
	// Compacts has the bucket write segments of format 8, from this load on. It goes with DrawsRoom.
	Compacts
	// Merges has an erasure first append the rows that its parcels bring from other IDs. It needs release 0.6.0, and a Seed.
	Merges
	// CarriesHistory goes with Merges. The parcels also bring the old IDs' days, and keys that say which ID a row of a table of patients came under.
	CarriesHistory
	// RepeatsWholeSpans leaves a span out of all years after one in which it repeats another feed's. It needs release 0.7.0.
	RepeatsWholeSpans
	// OpensYear says that the load keeps its source's spans, and brings that source a new year: see Tally.Unsent. It needs release 0.7.0.
	OpensYear
	// JoinsSources says that ReplaceAll has the rows of several senders, who may use the same keys. Only a trial reads it. It needs release 0.7.0.
	JoinsSources
	// AllowsFewer records that the load was allowed to remove rows. Only the catalog reads it.
	AllowsFewer
	// KeepsRekeyed is a steward's word that an append's rows are further ones, though a merged ID has their keys. Only a trial reads it. It needs release 0.7.0.
	KeepsRekeyed
	// RepeatsErasure says that an erasure names nobody new, so that no paid total counts its patients. Only the catalog reads it. It needs release 0.7.0.
	RepeatsErasure

	knownRules = 1<<iota - 1
)

// UsualRules are those of a new load.
const UsualRules = DrawsRoom | KeepsPlaces | KeepsSpansWhole | KeepsReserves

// RulesOf060 are added to them once every node has release 0.6.0.
const RulesOf060 = PairsLargeDays | DatesFirstRows | Compacts

func (l *Load) follows(rule Rules) bool { return l.Rules&rule != 0 }
