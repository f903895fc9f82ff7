//go:build !unix

package fleet

// gone is never true, since the supervisor runs only on Unix.
func (s *Supervisor) gone() bool { return false }
