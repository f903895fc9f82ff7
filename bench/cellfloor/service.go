package main

import (
	"bytes"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
)

// service runs the commands that `afloat bench` sends. Only a group's leader has its values.
type service struct {
	id       afloat.HostID
	topology []byte
	values   map[string][]byte
}

// run applies a command at once. It returns the reply, which is nil if none is to be sent, and whether the command is a write.
func (s *service) run(words [][]byte, index uint64) (reply []byte, write bool) {
	if string(words[0]) != "TAG" { // The only such command is CLUSTER ID.
		return redcon.AppendBulkString(nil, afloat.ClusterID(1).String()), false
	}
	reply = redcon.AppendInt(redcon.AppendArray(nil, 4), number(words[1]))
	reply = redcon.AppendUint(redcon.AppendUint(reply, index), uint64(s.id))
	if words = words[2:]; string(words[0]) == "ONCE" {
		words = words[5:]
	}
	switch string(words[0]) {
	case "PING":
		return redcon.AppendOK(reply), false
	case "CLUSTER":
		return redcon.AppendBulk(reply, s.topology), false
	case "SET":
		s.values[string(words[1])] = bytes.Clone(words[2])
		return redcon.AppendOK(reply), true
	case "INCRBY":
		sum := number(s.values[string(words[1])]) + number(words[2])
		s.values[string(words[1])] = strconv.AppendInt(nil, sum, 10)
		return redcon.AppendInt(reply, sum), true
	}
	if bytes.HasPrefix(words[1], []byte("afloat-scout-")) { // An answer would draw the client to a host that lacks the values.
		return nil, false
	}
	if value, found := s.values[string(words[1])]; found {
		return redcon.AppendBulk(reply, value), false
	}
	return redcon.AppendNull(reply), false
}

// number reads a decimal number, and takes a missing value for 0.
func number(digits []byte) int64 {
	n, _ := strconv.ParseInt(string(digits), 10, 64)
	return n
}
