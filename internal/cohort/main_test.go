package cohort

import (
	"flag"
	"testing"

	"ration/internal/column"
)

func TestMain(m *testing.M) {
	flag.Parse()
	column.SpoilsStale = flag.Lookup("test.bench").Value.String() == ""
	m.Run()
}
