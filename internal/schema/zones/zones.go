// Package zones holds Ration's own copy of the IANA time zone database, release 2026c, which is in the public domain.
// Go's time.LoadLocation prefers each machine's files, under which one timestamp can fall on different days.
//
// To update the copy, run "zip -r zoneinfo.zip [A-Z]*" in a current /usr/share/zoneinfo. New rules can move a stored row to
// another day, so upload's daysUnderOldZoneRules must then include the days that had this copy too.
package zones

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

//go:embed zoneinfo.zip
var zipped string

var database = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(zipped), int64(len(zipped)))
})

// Load returns the zone that has a name such as America/New_York.
func Load(name string) (*time.Location, error) {
	if name == "UTC" {
		return time.UTC, nil
	}
	files, err := database()
	if err != nil {
		return nil, err
	}
	rules, err := fs.ReadFile(files, name)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(name, rules)
}

// Spelling returns the database's spelling of a name that is in another case. It returns any other name as it is.
func Spelling(name string) string {
	if files, err := database(); err == nil {
		for _, file := range files.File {
			if strings.EqualFold(file.Name, name) {
				return file.Name
			}
		}
	}
	return name
}
