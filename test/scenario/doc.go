// Package scenario has only tests. They run whole hosts in one process, through the public API.
package scenario
