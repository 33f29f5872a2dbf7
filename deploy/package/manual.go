package main

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
)

// The manual keeps the checkout's layout, so that the links between its pages work.
var manualPatterns = []string{"README.md", "CHANGELOG.md", "docs/*", "examples/omop/*", "deploy/alerts.yml", "deploy/kubernetes/*", "verifier/verify.py"}

// fileLink matches a Markdown link to another file of the repository. It captures the text and the path.
var fileLink = regexp.MustCompile(`\[([^][]*)\]\(([^():#\s]+)(?:#[^)]*)?\)`)

// readManual returns the manual's files by path. A link to a file that is not among them becomes plain text, which names that file.
func readManual() (map[string][]byte, error) {
	tree, manual := os.DirFS(repository), map[string][]byte{}
	for _, pattern := range manualPatterns {
		names, _ := fs.Glob(tree, pattern) // the patterns are well formed
		for _, name := range names {
			text, err := fs.ReadFile(tree, name)
			if err != nil {
				return nil, err
			}
			manual[name] = text
		}
	}
	for name, text := range manual {
		if path.Ext(name) != ".md" {
			continue
		}
		manual[name] = fileLink.ReplaceAllFunc(text, func(link []byte) []byte {
			parts := fileLink.FindSubmatch(link)
			target := path.Join(path.Dir(name), string(parts[2]))
			if manual[target] != nil {
				return link
			}
			return fmt.Appendf(nil, "%s (`%s` in the source code)", parts[1], target)
		})
	}
	return manual, nil
}
