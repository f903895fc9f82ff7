package disk

import (
	"errors"
	"syscall"
)

// ErrLasting accompanies an EIO that one read has returned at every try. That tells a lost sector from a disk that fails
// reads at random.
var ErrLasting = errors.New("at every try")

// Overwrite writes the whole content of a file in place, without a sync. To write part of a page the kernel must first
// read it, which a bad sector prevents. The file's last page is then cut off, and written afresh.
func Overwrite(f File, content []byte) error {
	_, err := f.WriteAt(content, 0)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	if err := f.Truncate(int64(len(content) &^ (PageBytes - 1))); err != nil {
		return err
	}
	_, err = f.WriteAt(content, 0)
	return err
}
