package audit

import (
	"errors"
	"strings"
	"testing"

	"ration/internal/ledger"
)

func TestAnExportThatLosesAShardIsNotSigned(t *testing.T) {
	export, lost := usualBooks(t).build(), errors.New("no majority")
	export.Shards[2].Log = func(yield func(ledger.Charge, error) bool) { yield(ledger.Charge{}, lost) }
	var text strings.Builder
	if err := export.Write(&text, key); err != lost || strings.Contains(text.String(), "signature") {
		t.Errorf("got %v after %s", err, &text)
	}
}
