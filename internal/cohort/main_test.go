package cohort

import (
	"flag"
	"testing"

	"ration/internal/planes"
)

func TestMain(m *testing.M) {
	flag.Parse()
	planes.SpoilsStale = flag.Lookup("test.bench").Value.String() == ""
	m.Run()
}
