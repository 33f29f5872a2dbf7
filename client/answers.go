package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// ExportAnswers writes the reply of each of the caller's answered jobs on a line, newest first.
func (c *Client) ExportAnswers(ctx context.Context, w io.Writer) error {
	const jobsPerPage, atOnce = 1000, 8
	for before := ""; ; {
		page, err := c.Jobs(ctx, before, jobsPerPage)
		if err != nil {
			return err
		}
		answered := slices.DeleteFunc(page.Jobs, func(job JobSummary) bool { return job.State != Answered })
		for jobs := range slices.Chunk(answered, atOnce) {
			lines, err := c.replyLines(ctx, jobs)
			if err != nil {
				return err
			}
			if _, err := io.WriteString(w, strings.Join(lines, "")); err != nil {
				return err
			}
		}
		if page.Next == "" {
			return nil
		}
		before = page.Next
	}
}

// replyLines fetches the jobs side by side.
func (c *Client) replyLines(ctx context.Context, jobs []JobSummary) ([]string, error) {
	lines := make([]string, len(jobs))
	group, ctx := errgroup.WithContext(ctx)
	for i, summary := range jobs {
		group.Go(func() error {
			job, err := c.Job(ctx, summary.ID, 0)
			if err != nil {
				return fmt.Errorf("job %s: %w", summary.ID, err)
			}
			lines[i] = strings.TrimSpace(string(job.Raw)) + "\n"
			return nil
		})
	}
	return lines, group.Wait()
}
