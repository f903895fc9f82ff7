version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - forcetypeassert
    - funlen
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    funlen:
      lines: 90 # a function rarely passes 70
      statements: -1
    errorlint:
      errorf: false # %v is how a cause is shown without being matched
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      - path: _test\.go
        linters: [errcheck, forcetypeassert, funlen]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
