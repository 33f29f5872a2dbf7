package table

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"

	"ration/internal/schema"
)

// A member is one of the files that make up a table.
type member struct {
	name string // within the folder; empty if the table is this file alone
	// linesBefore is added to the file's own line numbers, so that no two rows of a table have the same.
	linesBefore int64
}

// unsafeFolders are signs that a folder's files are not simply its rows. Each is a pattern of a path in it.
var unsafeFolders = map[string]string{
	"_delta_log":               "a Delta table, whose files may hold deleted rows; export it as plain Parquet",
	".hoodie":                  "a Hudi table, whose files may hold deleted rows; export it as plain Parquet",
	"metadata/*.metadata.json": "an Iceberg table, whose files may hold deleted rows; export it as plain Parquet",
	"_spark_metadata":          "the output of Spark's streaming, whose files may repeat rows; export it as plain Parquet",
	"_temporary":               "an export that did not finish; run it again",
}

func checkIsPlain(folder string) error {
	for sign, what := range unsafeFolders {
		if found, _ := fs.Glob(os.DirFS(folder), sign); len(found) > 0 {
			return fmt.Errorf("%s has %s, so it is %s", folder, found[0], what)
		}
	}
	return nil
}

// checkAbove checks the folders of which this one is a part: a partition, or Iceberg's data.
func checkAbove(folder string) error {
	folder, err := filepath.Abs(folder)
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	for err == nil && (strings.Contains(filepath.Base(folder), "=") || filepath.Base(folder) == "data") {
		folder = filepath.Dir(folder)
		err = checkIsPlain(folder)
	}
	return err
}

// listFolder finds the files that Spark, DuckDB or Arrow write as one table. As
// in those, a name that starts with a dot or an underscore is not a part of it.
func (f *File) listFolder() error {
	if err := checkAbove(f.path); err != nil {
		return err
	}
	err := fs.WalkDir(os.DirFS(f.path), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = checkIsPlain(filepath.Join(f.path, name))
		}
		if err != nil || name == "." {
			return err
		}
		base := entry.Name()
		if err := checkTransaction(f.path, name); err != nil {
			return err
		}
		hidden := base[0] == '.' || base[0] == '_' && !strings.Contains(base, "=")
		switch {
		case hidden && entry.IsDir():
			return fs.SkipDir
		case hidden || entry.IsDir():
			return nil
		}
		info, err := os.Stat(filepath.Join(f.path, name))
		if err != nil {
			return err
		}
		if !isEmptyPart(filepath.Join(f.path, name), info.Size()) {
			f.members = append(f.members, member{name: name})
			f.size += info.Size()
		}
		return nil
	})
	if err == nil && len(f.members) == 0 {
		return errNoFiles
	}
	return err
}

// Parts returns the paths of the files that make up a table.
func Parts(path string) (paths []string, _ error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	f := &File{path: path}
	err := f.listFolder()
	for _, m := range f.members {
		paths = append(paths, filepath.Join(path, m.name))
	}
	return paths, err
}

var errNoFiles = errors.New("the folder has no files")

var plainTextName = regexp.MustCompile(`(?i)^(|\.([ctp]sv|txt|tab|dat))$`)

// isEmptyPart reports whether a file is whole and holds no text, as Spark's part for a task without rows does.
// Only plain text can be whole at zero bytes: every other format has a header.
func isEmptyPart(path string, size int64) bool {
	const mostBytes = 4 << 10 // that nothing takes when compressed
	if size == 0 || size > mostBytes {
		return size == 0 && plainTextName.MatchString(filepath.Ext(path))
	}
	packed, err := os.ReadFile(path)
	if err != nil {
		return false
	}
	probe := part{closeUnpacker: func() {}}
	text, err := probe.unpack(bufio.NewReader(bytes.NewReader(packed)), packed[:min(len(packed), magicBytes)])
	if err != nil {
		return false
	}
	defer probe.closeUnpacker()
	length, ended, _ := fill(text, make([]byte, 1))
	return length == 0 && ended
}

// checkTransaction reads the notes that Databricks leaves beside its parts. Its own reader
// goes by them to skip the parts of a write that failed or was overwritten.
func checkTransaction(root, name string) error {
	folder, base := filepath.Split(filepath.Join(root, name))
	exists := func(sibling string) bool {
		_, err := os.Stat(filepath.Join(folder, sibling))
		return err == nil
	}
	if number, started := strings.CutPrefix(base, "_started_"); started && !exists("_committed_"+number) {
		return fmt.Errorf("the folder has %s, so it holds parts of an export that did not finish; export again, to an empty folder", name)
	}
	if !strings.HasPrefix(base, "_committed_") {
		return nil
	}
	text, err := os.ReadFile(filepath.Join(folder, base))
	if err != nil {
		return err
	}
	var note struct{ Removed []string }
	if json.Unmarshal(text, &note) == nil && slices.ContainsFunc(note.Removed, exists) {
		return fmt.Errorf("%s says that some of the folder's parts were overwritten; export again, to an empty folder", name)
	}
	return nil
}

// Starts returns, after Scan, the number that each file's first line has in a Batch.
func (f *File) Starts() (lines []int64) {
	for _, m := range f.members {
		lines = append(lines, m.linesBefore+1)
	}
	return lines
}

// pathColumns returns the columns that a name such as year=2026/site=a/part-0.parquet gives.
func pathColumns(name string) map[string]string {
	unescape := func(text string) string {
		if plain, err := url.PathUnescape(text); err == nil {
			return plain
		}
		return text
	}
	columns := map[string]string{}
	for folder := range strings.SplitSeq(path.Dir(name), "/") {
		column, value, found := strings.Cut(folder, "=")
		if value == "__HIVE_DEFAULT_PARTITION__" {
			value = ""
		}
		if found {
			columns[schema.Identifier(unescape(column))] = strings.TrimSpace(unescape(value))
		}
	}
	return columns
}

func (f *File) openMember(m member) (*part, error) {
	opened, err := openPart(filepath.Join(f.path, m.name), pathColumns(m.name), f.options, &f.readBytes)
	if err != nil {
		return nil, m.named(err)
	}
	for i, name := range f.located {
		if opened.options.Wanted[i] != name {
			opened.close()
			return nil, m.named(fmt.Errorf("only some of the files have the header %s; load the others apart", f.options.Wanted[i]))
		}
	}
	return opened, nil
}

func (m member) named(err error) error {
	if err == nil || m.name == "" {
		return err
	}
	return fmt.Errorf("%s: %w", m.name, err)
}

// split sends the pieces of every member in order, until send returns false.
func (f *File) split(send func(piece) bool) error {
	var linesBefore int64
	for i := range f.members {
		f.mutex.Lock()
		f.members[i].linesBefore, f.started = linesBefore, i+1
		f.mutex.Unlock()
		m := f.members[i]
		current := f.first
		f.first = nil
		if current == nil {
			var err error
			if current, err = f.openMember(m); err != nil {
				return err
			}
		}
		for _, line := range current.titles {
			f.Titles = append(f.Titles, linesBefore+line)
		}
		var reading sync.WaitGroup
		sent := true
		lines, err := current.split(func(read piece) bool {
			reading.Add(1)
			done := sync.OnceFunc(reading.Done)
			sent = send(func(batch *Batch, consume func(*Batch) error) error {
				defer done()
				return m.read(current, read, batch, consume)
			})
			if !sent {
				done()
			}
			return sent
		})
		f.closing.Go(func() {
			reading.Wait()
			current.close()
		})
		if err != nil || !sent {
			return m.named(err)
		}
		linesBefore += lines
	}
	return nil
}

// read reads a piece, and gives its rows their lines in the table and the columns from their path.
func (m member) read(from *part, read piece, batch *Batch, consume func(*Batch) error) error {
	batch.Kinds = from.kinds
	var refused error
	err := read(batch, func(batch *Batch) error {
		for _, lines := range [...][]int64{batch.Lines, batch.Headers} {
			for i := range lines {
				lines[i] += m.linesBefore
			}
		}
		for i, position := range from.positions {
			if position == inPath {
				value := []byte(from.fromPath[schema.Identifier(from.options.Wanted[i])])
				for row := range batch.Columns[i] {
					batch.Columns[i][row] = value
				}
			}
		}
		refused = consume(batch)
		return refused
	})
	if refused != nil {
		return refused // the consumer names the place itself
	}
	return m.named(err)
}

// Locate turns a line of a Batch into a file within the folder, which is empty
// if there is no folder, and a line of that file. It may be called during Scan
// and after Close.
func (f *File) Locate(line int64) (name string, lineInFile int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	after := sort.Search(f.started, func(i int) bool { return f.members[i].linesBefore >= line })
	if after == 0 {
		return "", line
	}
	m := f.members[after-1]
	return m.name, line - m.linesBefore
}

// Where is Locate in words, such as "line 3" or "line 3 of part-0.csv".
func (f *File) Where(line int64) string {
	name, line := f.Locate(line)
	if name == "" {
		return fmt.Sprintf("line %d", line)
	}
	return fmt.Sprintf("line %d of %s", line, name)
}
