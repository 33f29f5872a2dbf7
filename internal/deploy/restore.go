package deploy

import "fmt"

// checkRestore keeps a restore from making a new cluster in a folder that has none.
func checkRestore(options Options) error {
	if options.Restore == nil {
		return nil
	}
	if _, err := Open(options.Dir); err != nil {
		return fmt.Errorf("a restore needs the cluster's keys: %w", err)
	}
	return nil
}
