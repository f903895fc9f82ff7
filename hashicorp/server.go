package hashicorp

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// maxServerBytes is the longest that a server's id and address may be together. With a separator, they must fit in the
// address of one of Afloat's members: see memberAddress.
const maxServerBytes = 299

// hostID returns the number by which Afloat knows a server, which is a hash of its id. It is stored, so it must never
// change. A collision is harmless: two ids with the same hash are never members together (checkServers), and neither
// accepts a connection that is meant for the other.
func hostID(id raft.ServerID) afloat.HostID {
	h := fnv.New64a()
	h.Write([]byte(id))
	return afloat.HostID(max(h.Sum64(), 1))
}

// memberAddress puts a server's id into its address, so that Afloat's membership carries both.
func memberAddress(s raft.Server) string { return string(s.ID) + "|" + string(s.Address) }

func parseMemberAddress(address string) raft.Server {
	i := strings.LastIndexByte(address, '|')
	return raft.Server{ID: raft.ServerID(address[:max(i, 0)]), Address: raft.ServerAddress(address[i+1:])}
}

func serverOf(m afloat.MemberStatus) raft.Server {
	s := parseMemberAddress(m.Address)
	if m.Role == status.Learner {
		s.Suffrage = raft.Nonvoter
	}
	return s
}

func addressesOf(servers ...raft.Server) map[afloat.HostID]string {
	addresses := map[afloat.HostID]string{}
	for _, s := range servers {
		addresses[hostID(s.ID)] = memberAddress(s)
	}
	return addresses
}

// find returns the place of a server in a list, or -1.
func find(servers []raft.Server, id raft.ServerID) int {
	return slices.IndexFunc(servers, func(s raft.Server) bool { return s.ID == id })
}

func withSuffrage(servers []raft.Server, suffrage raft.ServerSuffrage) []raft.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(s raft.Server) bool { return s.Suffrage != suffrage })
}

// checkServers returns an error unless the servers form a valid configuration.
func checkServers(servers []raft.Server) error {
	for i, s := range servers {
		switch {
		case s.ID == "" || s.Address == "":
			return fmt.Errorf("server %q at %q needs both an id and an address", s.ID, s.Address)
		case len(s.ID)+len(s.Address) > maxServerBytes:
			return fmt.Errorf("the id and the address of server %.40q have more than %d bytes", s.ID, maxServerBytes)
		case !utf8.ValidString(memberAddress(s)):
			return fmt.Errorf("the id and the address of server %q must be UTF-8", s.ID)
		case strings.Contains(string(s.Address), "|"):
			return fmt.Errorf("the address %q may not contain a vertical bar", s.Address)
		}
		for _, other := range servers[:i] {
			switch {
			case other.ID == s.ID:
				return fmt.Errorf("server %q is listed twice", s.ID)
			case other.Address == s.Address:
				return fmt.Errorf("servers %q and %q have the same address, %s", other.ID, s.ID, s.Address)
			case hostID(other.ID) == hostID(s.ID):
				return fmt.Errorf("the ids %q and %q have the same hash; give one of those servers another id", other.ID, s.ID)
			}
		}
	}
	if len(withSuffrage(servers, raft.Voter)) == 0 {
		return errors.New("a cluster needs a voter")
	}
	return nil
}
