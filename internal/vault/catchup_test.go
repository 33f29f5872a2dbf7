package vault

import (
	"testing"
	"time"
)

func TestAStoreThatIsBackIsNotMarkedLostForHavingBeenAway(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	f.awaitWrites()
	bringBack := f.takeDown(2)
	f.expectConditions(Sound, Sound, Down)
	time.Sleep(emptyPatience)
	bringBack()
	must(f.CatchUp(t.Context(), f.care()))
	f.expectConditions(Sound, Sound, Sound)
}
