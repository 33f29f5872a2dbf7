package admission

import (
	"testing"
	"testing/synctest"
)

func TestAWindowLetsAJobInOnlyWhenAnotherEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, admitted := newController(), make(chan *Hold, 1000)
		for user := range uint32(cap(admitted)) {
			go func() {
				if place, err := c.Window(as(t, 1+user), 100); err == nil {
					admitted <- place
				}
			}()
		}
		synctest.Wait()
		full := int(windowPlaces(c.config)) - 1 // the last place is never given
		if len(admitted) != full {
			t.Fatalf("%d jobs got in, and the window is %+v", len(admitted), c.window.Usage())
		}
		(<-admitted).Release()
		synctest.Wait()
		if len(admitted) != full {
			t.Errorf("%d jobs are under way after one has ended", len(admitted))
		}
	})
}
