package kv

// When a connection of ioredis closes, as in a restart, it neither connects again nor reads the slots. It sends
// each command for that host to one of the other masters at random, and no server can put commands in order that
// come on two connections. So ioredis is shown only one master, which then gets them all. If that is the
// host whose connection closed, ioredis keeps the commands, reads the slots, and sends them to the new master.
//
// It takes the first entry of a range for a master, but skips an entry without a name. And it sends a slot's commands
// to the first host that it has not skipped, master or not. See journal/service-5-one-host-for-a-key.md.

// slotsWithOneMaster is CLUSTER SLOTS for ioredis. The master has an empty range. It is this
// host, which is known to be running, unless that is about to stop.
func (s *Server) slotsWithOneMaster(t *Topology) list {
	master := s.self
	if other := s.otherHost(t, 0, 0); other != 0 && (s.leaving.Load() || t.Hosts[master] == "") {
		master = other
	}
	return append(clusterSlots(t, list{"", 0, ""}), emptyRange(t, master))
}
