package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"

	"ration/client"
	"ration/internal/durable"
)

// A bookmark says how far a dataset's receipts have been collected.
type bookmark struct {
	Dataset string `json:"dataset"`
	client.Bookmark
	// LeftOut has the jobs before that point whose receipts were unavailable.
	LeftOut []client.AnsweredJob `json:"left_out,omitempty"`
}

// readBookmark returns an empty bookmark if there is no file.
func readBookmark(path, dataset string) (*bookmark, error) {
	mark := &bookmark{Dataset: dataset}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return mark, nil
	}
	if err == nil && (json.Unmarshal(text, mark) != nil || mark.Dataset != dataset || mark.Shards == nil) {
		err = fmt.Errorf("%s is no bookmark of %s: name another file", path, dataset)
	}
	return mark, err
}

// listNewJobs writes each job that was left out, or answered after the bookmark, and moves that on.
func (b *bookmark) listNewJobs(ctx context.Context, cluster *client.Client, partial bool, names *json.Encoder, notes io.Writer) error {
	for _, job := range b.LeftOut {
		if err := names.Encode(job); err != nil {
			return err
		}
	}
	for shard := 0; shard < max(1, len(b.Shards)); shard++ {
		err := cluster.AnsweredJobs(ctx, b.Dataset, shard, &b.Bookmark, func(job client.AnsweredJob) error { return names.Encode(job) })
		if refusal, ok := errors.AsType[*client.Error](err); ok && partial && refusal.Status == http.StatusServiceUnavailable && b.Shards != nil {
			noteAbsent(notes, []uint64{uint64(shard)})
		} else if err != nil {
			return err
		}
	}
	return nil
}

// save first makes the receipts durable if they went to a file, so that a power cut cannot lose them and keep the bookmark.
func (b *bookmark) save(path string, receipts io.Writer) error {
	if file, isFile := receipts.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}
