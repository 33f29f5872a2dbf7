package vault

import (
	"fmt"
	"regexp"
	"strings"
)

// A store may also hold other people's files. So the vault writes and lists only names of the forms here.
// A file that merely has such a name is still neither copied nor deleted, unless it opens under the cluster's key.

const answersFolder = "answers/"

// copiedPrefixes returns those of the files that are alike in all three stores, but for the answers outside a span.
func copiedPrefixes(answers span) []string {
	return append([]string{recordsFolder, "segments/", "ids/", "vocabularies/", scrubFolder, unfilledName}, answers.prefixes()...)
}

var copiedName = regexp.MustCompile(`^(?:(?:groups|segments|answers|ids)/\d+/|vocabularies/[0-9a-f]+$|scrub/[a-z]+$|unfilled$)`)

// isCopied reports whether a file is alike in all three stores.
func isCopied(name string) bool { return copiedName.MatchString(name) && !isRegister(name) }

// checkWritable refuses a file that no catch-up would copy.
func checkWritable(name string) error {
	if isCopied(name) || strings.HasPrefix(name, probesFolder) || strings.HasPrefix(name, Drafts) {
		return nil
	}
	return fmt.Errorf("%s is no name for a plain file in a vault of three stores", name)
}
