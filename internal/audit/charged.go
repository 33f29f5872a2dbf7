package audit

import (
	"cmp"
	"fmt"
	"io"
)

// ChargedJobs calls each for every job that an export charges, until it returns an error.
// It checks nothing, and lists the shards that the export leaves out.
func ChargedJobs(export io.Reader, each func(name JobName, home int) error) (absent []uint64, err error) {
	users := newVerifier(standardSortLimits)
	defer users.close()
	readErr := eachLine(export, parseLine, func(number int, text []byte, l *line) bool {
		switch analyst := users.userName(l.charge.Analyst); {
		case l.err != nil:
			err = fmt.Errorf("line %d of the export: %w", number, l.err)
		case l.kind == "header" || l.kind == "change":
			err = users.take(number, text, l)
		case l.kind == "absent":
			absent = append(absent, l.other.shard)
		case l.kind == "charge" && l.charge.Seal != nil && analyst != "" && !isLostUser(l.charge.Analyst):
			err = each(JobName{analyst, l.charge.ID}, int(l.charge.Home))
		}
		return err == nil
	})
	return absent, cmp.Or(err, readErr)
}
