package kv

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/front"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// submit gives a command to this host's replica of its group, and calls done once, perhaps before it returns.
// Any replica can serve any command, since the library forwards writes and confirms reads.
func (s *Server) submit(cmd *command.Command, done func(reply []byte, index uint64, leader afloat.HostID)) {
	t := s.options.Topology()
	if !t.usable() {
		done(s.replyNoTopology(), 0, 0)
		return
	}
	slot, read := cmd.Slot, cmd.Reads()
	replica := s.replica(t.Groups[t.IndexOf(slot)].ID)
	answered := func(result afloat.Result, err error) {
		if err != nil {
			result.Data = s.explain(err, read, slot, result.Index)
		}
		done(result.Data, result.Index, replica.Leader())
	}
	if read {
		replica.SubmitRead(command.Key(cmd.Entry), answered)
		return
	}
	replica.Submit(afloat.Request{
		Command: cmd.Entry, ID: cmd.ID, Level: command.Level(cmd.Entry), Frees: cmd.Entry[0] == command.Del,
		Compress: len(cmd.Entry) >= compressBytes && replica.Level().Protocol >= 2,
	}, answered)
}

// explain turns an error into a reply. Only an error that is known to mean "not
// applied" may become a word that invites the client to send the write again.
func (s *Server) explain(err error, read bool, slot int, index uint64) []byte {
	switch {
	case errors.Is(err, afloat.ErrResultLost):
		return replyResultLost
	case !read && !errors.Is(err, afloat.ErrRefused):
		return replyUnknown(err)
	case errors.Is(err, afloat.ErrLevel):
		return replyFeature
	case errors.Is(err, afloat.ErrTooOld):
		return resp.Error(fmt.Sprintf("TOOOLD %d the group cannot tell whether it ran this request id, and did not run it now", index))
	case errors.Is(err, afloat.ErrInvalid), errors.Is(err, afloat.ErrIDReused):
		return resp.Error("ERR " + err.Error())
	case errors.Is(err, afloat.ErrNoReplica), errors.Is(err, afloat.ErrStopped), errors.Is(err, afloat.ErrDiskFull) && read:
		return s.replyMoved(slot)
	case errors.Is(err, afloat.ErrDiskFull):
		return replyDiskFull
	case errors.Is(err, afloat.ErrBusy):
		return front.ReplyBusy
	case errors.Is(err, afloat.ErrUnavailable):
		return resp.Error("CLUSTERDOWN " + err.Error())
	}
	return resp.Error("TRYAGAIN " + err.Error())
}

func replyUnknown(why error) []byte {
	return resp.Error("UNKNOWN the write may or may not be applied: " + why.Error())
}

// replyMoved names the leader of a slot's group if this host knows it, and otherwise another member at random. Any
// lasting choice could be a dead host, or one that has no replica either and sends the client back here for ever.
func (s *Server) replyMoved(slot int) []byte {
	t := s.options.Topology()
	if !t.usable() {
		return s.replyNoTopology()
	}
	g := t.Groups[t.IndexOf(slot)]
	to := s.replica(g.ID).Leader()
	if to == s.self || t.Hosts[to] == "" {
		others := slices.DeleteFunc(t.leaderFirst(g), func(id afloat.HostID) bool { return id == s.self })
		if len(others) == 0 {
			return replyNoMember
		}
		to = others[rand.IntN(len(others))]
	}
	return resp.Error(fmt.Sprintf("MOVED %d %s", slot, t.Hosts[to]))
}

// address returns this host's client address, or "" while it is not known.
func (s *Server) address() string {
	if t := s.options.Topology(); t != nil {
		return t.Hosts[s.self]
	}
	return ""
}

func (s *Server) replyTopology() []byte {
	if t := s.view(false); t != nil {
		return t.reply()
	}
	return s.replyNoTopology()
}

func (t *Topology) reply() []byte {
	text, _ := json.Marshal(t) // Numbers and strings cannot fail.
	return redcon.AppendBulk(nil, text)
}
