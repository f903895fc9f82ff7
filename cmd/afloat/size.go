package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

func bytesText(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

// byteSize is a flag that takes sizes such as 64MiB.
type byteSize int64

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	*b = byteSize(n)
	return err
}

func (b *byteSize) String() string { return fmt.Sprint(int64(*b)) }
func (b *byteSize) Type() string   { return "size" }
