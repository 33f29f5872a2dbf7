// Nightly splits a CSV file of synthetic visits into the files that a hospital would send each
// night: most of that day's rows, and late ones of the two days before.
//
//	go run ./bench/nightly visits.csv FOLDER
//
// Each file is named FIRST_LAST.csv for the days that it covers, and they sort in the order to load them.
package main

import (
	"bufio"
	"bytes"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"

	"ration/internal/day"
)

// nightsLate is how late each of twenty rows in turn arrives.
var nightsLate = [20]day.Day{7: 1, 13: 1, 19: 2}

const mostNightsLate = 2

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: nightly FILE FOLDER")
	}
	if err := split(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

// split needs the rows in order of day, as `ration synth` writes them.
func split(path, folder string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Scan()
	header := append(slices.Clone(lines.Bytes()), '\n')
	dateColumn := slices.IndexFunc(bytes.Split(lines.Bytes(), []byte(",")), func(name []byte) bool { return string(name) == "visit_date" })
	var first, tonight day.Day
	pending := map[day.Day][]byte{}
	send := func(nights ...day.Day) error {
		text := slices.Clone(header)
		for _, night := range nights {
			text = append(text, pending[night]...)
			delete(pending, night)
		}
		name := max(first, tonight-mostNightsLate).String() + "_" + tonight.String() + ".csv"
		return os.WriteFile(filepath.Join(folder, name), text, 0o666)
	}
	for row := 0; lines.Scan(); row++ {
		var visited day.Day
		if err := visited.UnmarshalText(bytes.SplitN(lines.Bytes(), []byte(","), dateColumn+2)[dateColumn]); err != nil {
			return err
		}
		if row == 0 {
			first, tonight = visited, visited
		}
		for ; tonight < visited; tonight++ {
			if err := send(tonight); err != nil {
				return err
			}
		}
		night := visited + nightsLate[row%len(nightsLate)]
		pending[night] = append(append(pending[night], lines.Bytes()...), '\n')
	}
	return errors.Join(lines.Err(), send(tonight, tonight+1, tonight+2))
}
