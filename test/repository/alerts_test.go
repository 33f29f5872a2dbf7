package repository

import (
	"regexp"
	"strings"
	"testing"
)

func TestTheOperatorsPageHasEveryAlert(t *testing.T) {
	page := read(t, "docs/operator.md")
	alerts := regexp.MustCompile(`alert: Ration(\w+)`).FindAllStringSubmatch(read(t, "deploy/alerts.yml"), -1)
	if len(alerts) == 0 {
		t.Fatal("there are no alerts")
	}
	for _, alert := range alerts {
		if !strings.Contains(page, "`"+alert[1]+"`") {
			t.Errorf("the page does not say what to do about %s", alert[1])
		}
	}
}
