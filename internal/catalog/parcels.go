package catalog

import (
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A LoadKind says what a load does to the rows that its source has on its days.
type LoadKind uint8

// The kinds. Their numbers are stored.
const (
	// Replace puts the load's rows in place of the stored ones.
	Replace LoadKind = iota
	// Append adds the load's rows, except for those that equal a stored row.
	Append
	// AppendRepeats adds all of the load's rows.
	AppendRepeats
	// Correct puts each row in place of the stored rows with the same patient and key, or else adds it.
	Correct
	// Delete removes the stored rows that have the patient and key of one of the load's rows.
	Delete
)

// OnlyAppends reports whether every stored row stays as it is. Any other load folds its days.
func (k LoadKind) OnlyAppends() bool { return k == Append || k == AppendRepeats }

// A Delivery is what a load brings to a dataset on segments.
type Delivery struct {
	Table int // its position in the schema
	// Source is 0 for the rows that no source was named for. Named sources count from 1 in each dataset.
	Source uint32
	Kind   LoadKind
	// Seed is for any randomness that applying the load needs. It is secret.
	Seed [16]byte
	// Parcels hold the load's rows. Each patient and day of the load is in exactly one of them, though
	// a parcel may have no rows. They are in order of FirstHash, and then of day.
	Parcels []Parcel
}

// A Parcel names a file with one load's rows for one bucket and some days.
type Parcel struct {
	// FirstHash and LastHash bound the patients of the bucket as it was when the load began. Both are included.
	FirstHash, LastHash uint64
	Days                day.Range
	// Name is the SHA-256 of the file. It and SizeBytes come from the rows, so they are secret.
	Name      [32]byte
	SizeBytes int64
}

func encodeDelivery(d Delivery) *catalogpb.Delivery {
	encoded := &catalogpb.Delivery{Table: uint32(d.Table), Source: d.Source, Kind: uint32(d.Kind), Seed: d.Seed[:]}
	for _, p := range d.Parcels {
		encoded.Parcels = append(encoded.Parcels, &catalogpb.Parcel{
			FirstHash: p.FirstHash, LastHash: p.LastHash, FirstDay: int32(p.Days.First), LastDay: int32(p.Days.Last), Name: p.Name[:], SizeBytes: p.SizeBytes,
		})
	}
	return encoded
}

func decodeDelivery(encoded *catalogpb.Delivery) Delivery {
	d := Delivery{Table: int(encoded.GetTable()), Source: encoded.GetSource(), Kind: LoadKind(encoded.GetKind())}
	copy(d.Seed[:], encoded.GetSeed())
	for _, p := range encoded.GetParcels() {
		parcel := Parcel{FirstHash: p.FirstHash, LastHash: p.LastHash, Days: day.Range{First: day.Day(p.FirstDay), Last: day.Day(p.LastDay)}, SizeBytes: p.SizeBytes}
		copy(parcel.Name[:], p.Name)
		d.Parcels = append(d.Parcels, parcel)
	}
	return d
}
