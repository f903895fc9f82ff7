//go:build unix && !linux

package disk

// On macOS and the BSDs, the locks of flock and of fcntl exclude each other.
var setRecordLock = setFlock
