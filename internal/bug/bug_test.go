package bug

import (
	"errors"
	"strings"
	"testing"
)

func readCell(cells []int, exact int) int { return cells[exact] }

func TestAPanicIsReportedByItsFirstPlaceAndWithoutItsValue(t *testing.T) {
	err := Contained(func() error {
		defer func() { panic(recover()) }()
		readCell(nil, 987654)
		return nil
	})()
	if !In(err) || !strings.Contains(err.Error(), "readCell") || strings.Contains(err.Error(), "987654") {
		t.Errorf("got %v", err)
	}
	if err := Contained(func() error { return errors.ErrUnsupported })(); In(err) || !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("an ordinary error became %v", err)
	}
}
