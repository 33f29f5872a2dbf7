package shipping

import (
	"maps"
	"testing"
)

func (w *world) order() Reading {
	record, err := Read(w.sound(), 1)
	w.must(err)
	record, err = Order(w.sound(), record, w.random.Uint64)
	w.must(err)
	return record
}

func TestARefusalTakesEveryUnansweredOrderBack(t *testing.T) {
	m := startShipping(t)
	serial := m.status.Serial
	m.order()
	ordered := m.order()
	if !m.settle().status.Fenced {
		t.Fatal("the order has not fenced the group")
	}
	m.must(Refuse(m.sound(), ordered, "another group's record is old", 1))
	if _, err := Claim(m.sound(), ordered, 2); err == nil {
		t.Error("the order was claimed as well")
	}
	// A new record in a copy of the vault would make the true one look old.
	if m.settle(); m.status.Fenced || m.status.FenceLogged || m.status.Serial != serial {
		t.Fatalf("after the refusal the status is %+v", m.status)
	}
	m.log()
	logged := m.index
	if store, record := m.settle().replay(); record.Epoch != 0 || store.Get(diaryKey(logged)) == nil {
		t.Errorf("the group has not gone on shipping: %v", record)
	}
}

func TestARefusalLeavesTheFenceOfAnEarlierRestore(t *testing.T) {
	old := startShipping(t)
	restored := old.restore()
	old.must(Refuse(old.sound(), old.order(), "another group's record is old", 1))
	if !old.settle().status.Fenced || restored.settle().status.Fenced {
		t.Errorf("the old group has %+v, and the restored one %+v", old.status, restored.status)
	}
}

func TestAnOrderInAnOldVaultFencesOnlyOnceItIsClaimed(t *testing.T) {
	m := startShipping(t)
	older := maps.Clone(m.files.content)
	m.log()
	m.settle()
	maps.Copy(m.files.content, older)
	ordered := m.order()
	m.log()
	if logged := m.index; m.settle().status.Fenced || !m.status.SeesOrder || m.shipped >= logged {
		t.Errorf("under the order the status is %+v", m.status)
	}
	_, err := Claim(m.sound(), ordered, 1)
	if m.must(err); !m.settle().status.Fenced {
		t.Errorf("under the claim the status is %+v", m.status)
	}
}

func TestAnOrderInAVaultFromBeforeARestoreLeavesNoFence(t *testing.T) {
	first := startShipping(t)
	older := maps.Clone(first.files.content)
	m := first.restore().settle()
	maps.Copy(m.files.content, older)
	m.order()
	ordered := m.order() // so that its epoch is the greater
	m.settle()
	if m.must(Refuse(m.sound(), ordered, "the record is old", 1)); m.settle().status.Fenced {
		t.Errorf("the status is %+v", m.status)
	}
}
