//go:build !linux

package fleet

import "errors"

func dataLimit() (uint64, error) { return 0, errors.ErrUnsupported }
