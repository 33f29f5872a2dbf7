package schema

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v3"
)

// readDocument returns the top of the one YAML document in a schema file.
func readDocument(text []byte) (top *yaml.Node, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && top == nil:
			return nil, errors.New("the schema is empty; `ration dataset draft FILE` writes one to start from")
		case errors.Is(err, io.EOF):
			return top, nil
		case err != nil:
			return nil, explainTypography(text, err)
		case isLeftEmpty(document.Content[0]):
		case top != nil:
			return nil, fmt.Errorf("line %d: --- starts a second YAML document, whose settings would be lost; remove that line", document.Line)
		default:
			top = document.Content[0]
		}
	}
}

// isLeftEmpty tells a value that was not written from an explicit null.
func isLeftEmpty(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && node.Tag == "!!null" && node.Value == ""
}

// pastedMistakes get into a file that is copied from a web page or a word processor, and are hard to see.
var pastedMistakes = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile("(?m)^\ufeff? *(```|~~~)"), "a Markdown fence; remove that line and the closing one"},
	{regexp.MustCompile(`(?m)^ *\t`), "a tab, and YAML is indented with spaces only"},
	{regexp.MustCompile(`(?m)^[^#\n]*[\x{a0}\x{2007}\x{202f}]`), "a no-break space; type an ordinary space in its place"},
	{regexp.MustCompile(`(?m)^[^#\n]*[\x{200b}\x{2060}\x{3000}]`), "a zero-width or full-width space; delete it, or type an ordinary space"},
	{regexp.MustCompile(`(?m)^[^#\n]*[“”‘]`), "a curly quotation mark; type a straight one"},
}

// explainTypography adds the likely cause to an error about a schema's text.
func explainTypography(text []byte, err error) error {
	for _, mistake := range pastedMistakes {
		if at := mistake.pattern.FindIndex(text); at != nil {
			return fmt.Errorf("%w. Line %d has %s", err, 1+bytes.Count(text[:at[0]], []byte("\n")), mistake.advice)
		}
	}
	return err
}
