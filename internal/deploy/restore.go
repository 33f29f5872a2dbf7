package deploy

import (
	"errors"
	"fmt"
	"os"
)

// checkRestore keeps a command line that is merely repeated from writing budget off again.
func checkRestore(options Options) error {
	if options.Restore == nil {
		return nil
	}
	folder, err := Open(options.Dir)
	if err != nil {
		return fmt.Errorf("a restore needs the cluster's keys: %w", err)
	}
	processes, err := folder.Processes(options.Binary)
	if err != nil {
		return err
	}
	for _, process := range processes {
		if files, _ := os.ReadDir(process.Dir); len(files) == 0 {
			return nil
		}
	}
	return errors.New(`no node's data was emptied: leave --restore out, and if "ration status" then asks for it, run "ration restore"`)
}
