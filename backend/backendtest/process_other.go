//go:build !linux && !darwin

package backendtest

// limitFileSize is nil where the system has no such limit.
var limitFileSize func(bytes uint64) (restore func(), err error)
