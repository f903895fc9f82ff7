package machine

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// callError is the failure of a call into the application, as opposed to an error in the log or in a snapshot. This
// package calls it a fault.
type callError struct {
	call  string
	cause error
	stack []byte // nil unless the call panicked
}

func (e *callError) Error() string {
	if e.stack != nil {
		return fmt.Sprintf("the state machine panicked in %s: %v", e.call, e.cause)
	}
	return fmt.Sprintf("the state machine failed in %s: %v", e.call, e.cause)
}

func (e *callError) Unwrap() error { return e.cause }

// guard makes a call into the application, and turns its error or its panic into a callError.
func guard(call string, f func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			cause, isError := value.(error)
			if !isError {
				cause = fmt.Errorf("%v", value)
			}
			err = &callError{call: call, cause: cause, stack: debug.Stack()}
		}
	}()
	if err := f(); err != nil {
		return &callError{call: call, cause: err}
	}
	return nil
}

// StackOf returns the stack of the panic that an error came from, or nil.
func StackOf(err error) []byte {
	if failure, ok := errors.AsType[*callError](err); ok {
		return failure.stack
	}
	return nil
}

// IsFault reports whether an error came from a call into the application, in which case reopening the state machine may
// help.
func IsFault(err error) bool {
	_, ok := errors.AsType[*callError](err)
	return ok
}

// NeedsReopening reports whether an error in writing a snapshot means that the machine may not be used any more.
// After any other error it is enough to take another snapshot.
func NeedsReopening(err error) bool { return StackOf(err) != nil || SpoilsFiles(err) }
