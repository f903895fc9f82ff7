// Package keeper lets peers hear of a killed host at once, however much memory it has.
//
// They hear of it when its sockets close, and Linux closes those only after it has
// freed the process's memory, which takes about 70 ms a GB. But memory is freed by its
// last user. So the host starts a keeper: a process that shares its memory, holds
// none of its files, runs no Go code, and exits once the host's files are closed.
//
// Nothing depends on it. Without one, a failover is only slower.
package keeper

// Start starts a keeper, and returns the function that ends it. It does nothing
// where there can be none: so far, anywhere but Linux on amd64.
//
// Call it before opening anything, since the keeper is born with a copy of each file.
func Start() (dismiss func()) {
	_, dismiss = start()
	return dismiss
}
