package segmentstore

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// hold uploads a load, and has the catalog hold it.
func (c *cluster) hold() catalog.Load {
	load, view := must(c.put(1, oldDays, bucket.Replace)), c.view()
	part := append(make([]byte, sha256.Size), catalog.EncodeParcels(load.Parcels)...)
	request := must(json.Marshal(map[string]any{"commit": map[string]any{"parts": [][]byte{part}}}))
	c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_HoldLoad{HoldLoad: &catalogpb.HoldLoad{Begun: view.Version, Request: request, Load: &catalogpb.CommitLoad{
		Dataset: c.dataset().Schema.Name, LoadId: load.ID, FirstDay: int32(oldDays.First), LastDay: int32(oldDays.Last), Delivery: new(catalogpb.Delivery),
		Begun: view.Version, History: c.dataset().History(view.Version), Counted: view.Version,
	}}}}))
	return load
}

func (c *cluster) hasParcels(id transport.NodeID, load catalog.Load) bool {
	return !slices.ContainsFunc(load.Parcels, func(parcel catalog.Parcel) bool {
		return !c.node(id).store.localFiles.has(parcelFileOf(1, &load, parcel).key)
	})
}

// Whoever gives a dataset another place for the names of files must add it to namedFiles, and then here.
func TestEveryPlaceThatNamesFilesIsKnown(t *testing.T) {
	var places []string
	var walk func(of reflect.Type, path string, within []reflect.Type)
	walk = func(of reflect.Type, path string, within []reflect.Type) {
		switch kind := of.Kind(); {
		case of == reflect.TypeFor[catalog.Parcel](), of == reflect.TypeFor[[][sha256.Size]byte]():
			places = append(places, path)
		case slices.Contains(within, of):
		case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
			walk(of.Elem(), path, append(within, of))
		case kind == reflect.Struct:
			for field := range of.Fields() {
				if field.IsExported() || field.Anonymous {
					walk(field.Type, path+"."+field.Name, append(within, of))
				}
			}
		}
	}
	walk(reflect.TypeFor[catalog.Dataset](), "", nil)
	slices.Sort(places)
	want := []string{".Held.Load.Delivery.Parcels", ".Loads.Delivery.Parcels", ".Storage.Newest.Manifests", ".Storage.Oldest.Manifests"}
	if !slices.Equal(places, want) {
		t.Errorf("a dataset names files in %q, and namedFiles knows of %q", places, want)
	}
}

func TestAHeldLoadIsKeptLikeACommittedOne(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		load := c.hold()
		held := LostDays{Dataset: c.dataset().Schema.Name, Days: oldDays, Held: c.dataset().Held[0].Version}
		c.settle()
		c.attachVault()
		if _, lost, _ := c.checkVault(); !slices.Contains(lost, held) {
			c.t.Errorf("an empty vault is said to lack only %v", lost)
		}
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx)))
		if _, lost, err := c.checkVault(); lost != nil || err != nil {
			c.t.Errorf("the filled vault lacks %v: %v", lost, err)
		}
		c.emptyEveryDisk()
		c.eventually("every node has the load again", func() bool { return c.hasParcels(1, load) && c.hasParcels(2, load) && c.hasParcels(3, load) })
	})
}

func TestAHeldLoadThatIsLostIsReportedUntilItIsDismissed(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		load := c.hold()
		c.settle()
		c.emptyEveryDisk()
		s := c.node(1).store
		c.eventually("the load is called lost", func() bool {
			lost := s.Status().Lost
			return len(lost) == 1 && lost[0].Held != 0
		})
		c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_DismissLoad{DismissLoad: &catalogpb.DismissLoad{Dataset: c.dataset().Schema.Name, LoadId: load.ID}}}))
		c.eventually("nothing is lost", func() bool { return len(s.Status().Lost) == 0 })
	})
}
