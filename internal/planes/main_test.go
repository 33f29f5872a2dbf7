package planes

import (
	"flag"
	"testing"
)

func TestMain(m *testing.M) {
	flag.Parse()
	SpoilsStale = flag.Lookup("test.bench").Value.String() == ""
	m.Run()
}
