package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// newProgressBar returns a bar on standard error that clears itself when it is
// finished. It draws nothing unless a person is watching. With a total of 0 or
// less it only shows that work goes on.
func newProgressBar(command *cobra.Command, title string, total int64) *progressbar.ProgressBar {
	stderr, isFile := command.ErrOrStderr().(*os.File)
	if total <= 0 {
		total = -1
	}
	return progressbar.NewOptions64(total,
		progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(stderr.Fd()))),
		progressbar.OptionSetDescription(title),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}
