version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, durationcheck, misspell, nilnesserr, unconvert, wastedassign]
  settings:
    errcheck:
      exclude-functions:
        # It fails only if the flag is not declared on the line above.
        - (*github.com/spf13/cobra.Command).MarkFlagRequired
        # A failed write means that the client has gone.
        - (net/http.ResponseWriter).Write
        # It keeps its first error for Flush.
        - (*bufio.Writer).Write
        - (*bufio.Writer).WriteByte
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
