//go:build !linux

package store

func lacksInodes(string) bool { return false }
