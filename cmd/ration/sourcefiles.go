package main

import (
	"errors"
	"strings"

	"ration/client/load"
)

// sourceFilesFlag takes values such as north=visits.csv, or north=visits.csv,patients.csv.
type sourceFilesFlag struct{ files *map[string]load.SourceFile }

func (sourceFilesFlag) String() string { return "" }

func (sourceFilesFlag) Type() string { return "SOURCE=FILE" }

func (f sourceFilesFlag) Set(text string) error {
	source, paths, found := strings.Cut(text, "=")
	source = strings.ToLower(source)
	if _, isRepeated := (*f.files)[source]; !found || source == "" || isRepeated {
		return errors.New("give each source once, as SOURCE=FILE")
	}
	if *f.files == nil {
		*f.files = map[string]load.SourceFile{}
	}
	path, patientFile, _ := strings.Cut(paths, ",")
	(*f.files)[source] = load.SourceFile{Path: path, PatientFile: patientFile}
	return nil
}
