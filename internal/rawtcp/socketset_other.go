//go:build !linux

package rawtcp

import (
	"errors"
	"syscall"
)

const canPoll = false

type socketSet struct{}

func newSocketSet() (*socketSet, error) { return nil, errors.ErrUnsupported }

func (*socketSet) add(syscall.RawConn, uint32) error { return errors.ErrUnsupported }
func (*socketSet) remove(syscall.RawConn)            {}
func (*socketSet) watch(func([]readiness))           {}
func (*socketSet) close()                            {}
