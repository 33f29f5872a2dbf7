version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, durationcheck, misspell, nilnesserr, unconvert, wastedassign]
  settings:
    misspell:
      locale: ""
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
