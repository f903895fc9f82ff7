package vmclock

import (
	"errors"
	"os"
)

func mapCounter(*os.File) (*Counter, error) { return nil, errors.ErrUnsupported }
