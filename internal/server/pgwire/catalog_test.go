package pgwire

import (
	"strings"
	"testing"
)

func TestEveryListedQueryReachesItsEntry(t *testing.T) {
	for _, entry := range strings.Split(catalogFile, "\n-- rows: ")[1:] {
		_, sql, _ := strings.Cut(entry, "\n")
		statements, err := split(sql)
		if err != nil || len(statements) != 1 || !isAboutServer(statements[0]) {
			t.Errorf("%s is not taken for a query of the catalog: %v", sql, err)
		}
	}
}
