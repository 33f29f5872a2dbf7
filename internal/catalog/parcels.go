package catalog

import (
	"cmp"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A Delivery is what a load brings to a dataset on segments.
type Delivery struct {
	Table int // its position in the schema
	// Source is 0 for the rows that no source was named for. Named sources count from 1 in each dataset.
	Source uint32
	Kind   bucket.Kind
	Rules  bucket.Rules
	// Restore is needed only to replace days that have lost every copy.
	Restore bucket.Restore
	// Order and ShortDays go with Restore: see bucket.Load. They come from the rows, so they are secret.
	Order, ShortDays []day.Range
	// Seed is for any randomness that applying the load needs. It is secret.
	Seed [16]byte
	// Parcels hold the load's rows. Each patient and day of the load is in exactly one of them, though
	// a parcel may have no rows. They are in order of FirstHash, and then of day.
	Parcels []Parcel
	// Counts say what the load did, for a client that asks again. They come from the rows, so they are secret.
	Counts apitypes.LoadCounts
	// Later is empty unless the load is one of a folder's.
	Later LaterTables
	// These are nil unless the node chose the days of a load of spans. Sent has all that were uploaded,
	// and Received those that it would have chosen in Dataset.AsReceived.
	Sent, Received *day.Range
}

// SentDays returns the days of a load's ticket. With its ID, they name its proposal and its parcels.
func (l *Load) SentDays() day.Range { return *cmp.Or(l.Sent, &l.Days) }

// A Parcel names a file with one load's rows for one bucket and some days.
type Parcel struct {
	// FirstHash and LastHash bound the patients of the bucket as it was when the load began. Both are included.
	FirstHash, LastHash uint64
	Days                day.Range
	// Name is the SHA-256 of the file. It and SizeBytes come from the rows, so they are secret.
	Name      [32]byte
	SizeBytes int64
}

// countFields lists the counts in the order in which they are stored.
func countFields(c *apitypes.LoadCounts) [8]*int64 {
	return [...]*int64{&c.Stored, &c.Repeated, &c.MaybeFurther, &c.Erased, &c.BeyondRows, &c.BeyondDays, &c.Changed, &c.Removed}
}

func encodeDelivery(d Delivery) *catalogpb.Delivery {
	encoded := &catalogpb.Delivery{Table: uint32(d.Table), Source: d.Source, Kind: uint32(d.Kind), Rules: uint32(d.Rules), Seed: d.Seed[:], Restore: string(d.Restore)}
	encoded.Order, encoded.ShortDays = flattenRanges(d.Order), flattenRanges(d.ShortDays)
	encoded.LaterTables, encoded.SentDays, encoded.ReceivedDays = d.Later.encode(), encodeDays(d.Sent), encodeDays(d.Received)
	for _, count := range countFields(&d.Counts) {
		encoded.Counts = append(encoded.Counts, *count)
	}
	for _, p := range d.Parcels {
		encoded.Parcels = append(encoded.Parcels, &catalogpb.Parcel{
			FirstHash: p.FirstHash, LastHash: p.LastHash, FirstDay: int32(p.Days.First), LastDay: int32(p.Days.Last), Name: p.Name[:], SizeBytes: p.SizeBytes,
		})
	}
	return encoded
}

func decodeDelivery(encoded *catalogpb.Delivery) Delivery {
	d := Delivery{Table: int(encoded.GetTable()), Source: encoded.GetSource(), Kind: bucket.Kind(encoded.GetKind()), Rules: bucket.Rules(encoded.GetRules()), Restore: bucket.Restore(encoded.GetRestore())}
	for i, count := range countFields(&d.Counts) {
		if i < len(encoded.GetCounts()) {
			*count = encoded.Counts[i]
		}
	}
	d.Order, d.ShortDays = pairUpRanges(encoded.GetOrder()), pairUpRanges(encoded.GetShortDays())
	d.Later = decodeLaterTables(encoded.GetLaterTables())
	d.Sent, d.Received = decodeDays(encoded.GetSentDays()), decodeDays(encoded.GetReceivedDays())
	copy(d.Seed[:], encoded.GetSeed())
	for _, p := range encoded.GetParcels() {
		parcel := Parcel{FirstHash: p.FirstHash, LastHash: p.LastHash, Days: day.Range{First: day.Day(p.FirstDay), Last: day.Day(p.LastDay)}, SizeBytes: p.SizeBytes}
		copy(parcel.Name[:], p.Name)
		d.Parcels = append(d.Parcels, parcel)
	}
	return d
}

func flattenRanges(ranges []day.Range) (ends []int32) {
	for _, days := range ranges {
		ends = append(ends, int32(days.First), int32(days.Last))
	}
	return ends
}

func pairUpRanges(ends []int32) (ranges []day.Range) {
	for ; len(ends) >= 2; ends = ends[2:] {
		ranges = append(ranges, day.Range{First: day.Day(ends[0]), Last: day.Day(ends[1])})
	}
	return ranges
}

func encodeDays(days *day.Range) []int32 {
	if days == nil {
		return nil
	}
	return flattenRanges([]day.Range{*days})
}

func decodeDays(ends []int32) *day.Range {
	if ranges := pairUpRanges(ends); ranges != nil {
		return &ranges[0]
	}
	return nil
}
