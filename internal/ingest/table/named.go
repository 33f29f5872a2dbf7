package table

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// dataExtension matches what may follow a table's name in that of its file or folder.
var dataExtension = regexp.MustCompile(`(\.(csv|tsv|psv|tab|txt|dat|((snappy|gz|gzip|zstd)\.)?(parquet|pq)))?(\.(gz|gzip|zst|zstd|bz2))?$`)

// partNumber matches the end of a name such as labs_2, labs-0001 or labs.part3.
var partNumber = regexp.MustCompile(`[-_. ]?(part[-_]?)?\d+$`)

// otherExtension matches the end of the name of a file that has rows, in a form that no load reads.
var otherExtension = regexp.MustCompile(`\.(zip|7z|xz|lz4|tar|tgz|xlsx?|jsonl?|ndjson|arrow|feather|sas7bdat|gpg|pgp)$`)

// FindNamed returns the entry of a folder that has each table, by the table's name, which is in lower case. An entry has that
// name in any case, and may have an extension such as .csv.gz. others lists the remaining entries, apart from hidden ones.
func FindNamed(folder string, tables []string) (found map[string]string, others []string, _ error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, nil, err
	}
	found, parts, unreadable := map[string]string{}, map[string]string{}, map[string]string{}
	for _, entry := range entries {
		name := entry.Name()
		switch stem := NameOf(name); {
		case !slices.Contains(tables, stem):
			if name[0] != '.' && name[0] != '_' {
				others = append(others, name)
				parts[NameOf(partNumber.ReplaceAllString(stem, ""))] = name
				unreadable[NameOf(otherExtension.ReplaceAllString(stem, ""))] = name
			}
		case found[stem] != "":
			return nil, nil, fmt.Errorf("%s has both %s and %s, and either may be the table %s; move one of them away", folder, found[stem], name, stem)
		default:
			found[stem] = name
		}
	}
	for _, table := range tables {
		if found[table] == "" && unreadable[table] != "" {
			return nil, nil, fmt.Errorf("%s may be the table %s, in a form that can't be read; unpack it, or export it as CSV or Parquet",
				unreadable[table], table)
		}
		if parts[table] != "" {
			return nil, nil, fmt.Errorf("%s may be one of several parts of the table %s; put all of them in the folder %s, or move this one away",
				parts[table], table, filepath.Join(folder, table))
		}
	}
	return found, others, nil
}

// NameOf returns the name of the table that a file or a folder may hold.
func NameOf(name string) string { return dataExtension.ReplaceAllString(strings.ToLower(name), "") }

// IsBlank reports whether a file, or a folder of parts, is whole and has not even a header.
func IsBlank(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return false
	} else if !info.IsDir() {
		return isEmptyPart(path, info.Size())
	}
	return errors.Is((&File{path: path}).listFolder(), errNoFiles)
}
