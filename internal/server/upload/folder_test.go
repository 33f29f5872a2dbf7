package upload_test

import (
	"os"
	"path/filepath"
	"testing"

	"ration/client/load"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/schema"
)

func TestDuringAnUpgradeAFolderChangesNoLoadedDay(t *testing.T) {
	t.Parallel()
	c := &cluster{T: t, catalogs: catalogtest.FoundedBy(t, catalog.Release050, 3, 1, 3), dirs: []string{t.TempDir(), t.TempDir(), t.TempDir()}}
	c.start()
	declared, err := schema.ParseDataset([]byte(membersWith(tokenTables["events"] + ", others: " + tokenTables["events"])))
	c.check(err)
	_, err = c.catalogs.Catalog(1).CreateDataset(t.Context(), "admin", declared, budget.DefaultSettings())
	c.check(err)
	folder := t.TempDir()
	for _, name := range []string{"members.csv", "others.csv"} {
		c.check(os.WriteFile(filepath.Join(folder, name), []byte("id,date,visit,n\n1,2020-12-01,V1,1\n"), 0o600))
	}
	_, err = load.Folder(t.Context(), c.client, "members", folder, load.Options{From: first, To: first})
	c.check(err)
	_, err = load.Folder(t.Context(), c.client, "members", folder, load.Options{From: first, To: first})
	c.says("until every node is upgraded", err)
	c.equal(len(c.members().Loads), 2)
}
