package front

import (
	"bytes"
	"slices"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// A write with the client's own request id (ONCE) may be a resend, by a library that tells its caller only of the last
// attempt. So an error that means "not applied" must be true of every attempt with that id. Commands with the prefix
// TAG are exempt, since the Go client and proxies keep track of their own attempts.

// forAllAttempts returns the error reply to a write with its client's request id. A refusal of only this attempt
// becomes UNKNOWN, and keeps its reason.
func forAllAttempts(refusal []byte) []byte {
	switch resp.ErrorWord(refusal) {
	case "UNKNOWN", "TOOOLD", "RESULTLOST", "MOVED", "TRYAGAIN": // None of these says "not applied".
		return refusal
	case "CROSSSLOT", "FEATURE": // Every attempt has the same keys, and a replica reads linearizably before it refuses a level.
		return refusal
	case "ERR":
		// Any other ERR is about the command itself, or is the result that the group keeps for the id.
		if !bytes.Contains(refusal, []byte("not run")) {
			return refusal
		}
	}
	return slices.Concat([]byte("-UNKNOWN an earlier attempt with this id may be applied; this one got "), refusal[1:])
}
