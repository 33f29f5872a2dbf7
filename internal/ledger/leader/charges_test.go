package leader

import (
	"bytes"
	"fmt"
	"testing"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

func TestTheChargeLogChainsToEveryReceiptAcrossRestarts(t *testing.T) {
	c := newCluster(t, 1, immediate())
	var heads []*pb.Head
	for i := range 2*ledger.ChargesPerPage + 3 {
		if i%100 == 0 || i == ledger.ChargesPerPage {
			c.members[0].restart()
		}
		heads = append(heads, c.submit(newJob(fmt.Sprint(i), 0, 6, 1)).Head)
	}
	var chain [32]byte
	seen := 0
	for _, page := range c.ask(0, &pb.Request{Kind: &pb.Request_Charges{Charges: &pb.ReadCharges{Dataset: 1}}}).Pages {
		charges, err := ledger.DecodeCharges(page)
		if _, cut := ledger.DecodeCharges(page[:len(page)-1]); err != nil || cut == nil {
			t.Fatalf("a whole page gives %v, and a cut one %v", err, cut)
		}
		for _, charge := range charges {
			if chain = ledger.Chain(chain, charge.Append(nil)); charge.ID != fmt.Sprint(seen) || !bytes.Equal(chain[:], heads[seen].Chain) {
				t.Fatalf("charge %d is %+v", seen, charge)
			}
			seen++
		}
	}
	if seen != len(heads) {
		t.Fatalf("the log has %d charges of %d", seen, len(heads))
	}
}
