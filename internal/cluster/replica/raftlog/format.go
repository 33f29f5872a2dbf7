package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/format"
)

// CheckFormat returns format.ErrNewer if a later release has written the log, or else
// the first error from checkEntry, which gets the data of each group's ordinary
// entries. It changes nothing, and leaves damage for Open to find.
func CheckFormat(folder DiskFolder, checkEntry func(group uint32, data []byte) error) error {
	return folder.eachLogFile(func(name string, data []byte, sequence uint64) error {
		return checkFrames(name, data, sequence, checkEntry)
	})
}

// eachLogFile gives visit each file of a log, with the sequence number of its first frame.
func (f DiskFolder) eachLogFile(visit func(name string, data []byte, sequence uint64) error) error {
	names, err := f.List()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var data []byte
	for _, name := range names {
		var sequence uint64
		if _, err := fmt.Sscanf(name, logFileNameFormat, &sequence); err != nil {
			continue
		}
		data, err = f.read(name, data)
		if err != nil {
			return err
		}
		if err := visit(name, data, sequence); err != nil {
			return err
		}
	}
	return nil
}

// read returns a whole file, in the buffer if it fits.
func (f DiskFolder) read(name string, buffer []byte) ([]byte, error) {
	file, err := f.FS.Open(f.FS.PathJoin(f.Path, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, data)
	return data, err
}

func checkFrames(name string, data []byte, sequence uint64, checkEntry func(uint32, []byte) error) error {
	for ; ; sequence++ {
		frame, offset, length := decodeFrame(data, sequence)
		if frame == nil {
			return nil
		}
		if err := frame.Identity.checkFormat(name); err != nil {
			return err
		}
		for _, record := range frame.Records {
			for _, head := range record.Entries {
				entry := data[offset:][:head.Size]
				offset += len(entry)
				if pb.EntryType(head.Type) != pb.EntryNormal || len(entry) == 0 {
					continue
				}
				if err := checkEntry(record.Group, entry); err != nil {
					return err
				}
			}
		}
		data = data[length:]
	}
}

func (i *Identity) checkFormat(logFile string) error {
	if i.GetFormat() > formatStanding {
		return format.Newer("the Raft log's file "+logFile, uint64(i.Format), formatStanding)
	}
	return nil
}
