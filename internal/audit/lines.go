package audit

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"

	"ration/internal/canonical"
)

const (
	batchBytes   = 128 << 10
	maxLineBytes = 256 << 20
	// aheadBytes bounds the text that is being parsed, however many cores there are.
	aheadBytes = 8 << 20
	// maxReaders bounds the parsers, each of which keeps room for the longest line that it has met.
	maxReaders = 32
)

// eachLine parses a file's lines on every core, and hands the results to use in
// order, on the caller's goroutine, until that returns false. Lines count from
// 1 and keep their newline.
func eachLine[T any](file io.Reader, parse func(*canonical.Reader, []byte) T, use func(number int, line []byte, parsed *T) bool) error {
	type batch struct {
		text   []byte
		parsed chan []T
	}
	scanner := bufio.NewScanner(file)
	scanner.Buffer(make([]byte, batchBytes), maxLineBytes)
	scanner.Split(wholeLines)
	readers := make(chan *canonical.Reader, min(runtime.GOMAXPROCS(0), maxReaders))
	for range cap(readers) {
		readers <- new(canonical.Reader)
	}
	var queue []batch
	queuedBytes := 0
	for number, more := 0, true; ; queue = queue[1:] {
		for more && len(queue) < 4*cap(readers) && queuedBytes < aheadBytes {
			if more = scanner.Scan(); more {
				b := batch{bytes.Clone(scanner.Bytes()), make(chan []T, 1)}
				queue, queuedBytes = append(queue, b), queuedBytes+len(b.text)
				go func() {
					reader := <-readers
					b.parsed <- parseLines(reader, b.text, parse)
					readers <- reader
				}()
			}
		}
		if len(queue) == 0 {
			if errors.Is(scanner.Err(), bufio.ErrTooLong) {
				return fmt.Errorf("line %d is longer than %d MiB: the file must be JSON Lines", number+1, maxLineBytes>>20)
			}
			return scanner.Err()
		}
		parsed := <-queue[0].parsed
		queuedBytes -= len(queue[0].text)
		for line := range bytes.Lines(queue[0].text) {
			if number++; !use(number, line, &parsed[0]) {
				return nil
			}
			parsed = parsed[1:]
		}
	}
}

func parseLines[T any](reader *canonical.Reader, text []byte, parse func(*canonical.Reader, []byte) T) []T {
	parsed := make([]T, 0, bytes.Count(text, []byte("\n"))+1)
	for line := range bytes.Lines(text) {
		parsed = append(parsed, parse(reader, line))
	}
	return parsed
}

// wholeLines is a bufio.SplitFunc that takes all the complete lines at hand.
func wholeLines(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.LastIndexByte(data, '\n') + 1
	if atEOF {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}
