package command

import (
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// AnySlot is used in place of a slot for a refused command whose keys are not known.
const AnySlot = -1

// unsupported gives the positions of the keys in common Redis commands that the service lacks, so that refusing one
// affects only the slots of its keys. A FirstKey of 0 means that no read or write depends on the command.
var unsupported = map[string]*Spec{}

func init() {
	for spec, names := range map[*Spec]string{
		{}:                                     "acl config dbsize keys lastsave latency memory module randomkey role scan script sentinel slowlog time unwatch",
		{FirstKey: 1, LastKey: -1, KeyStep: 1}: "exists mget touch unlink watch rename renamenx",
		{FirstKey: 1, LastKey: 1, KeyStep: 1}: `append decr decrby getdel getex getrange getset incrbyfloat psetex setex setrange strlen getbit setbit bitcount
			expire expireat pexpire pexpireat persist ttl pttl type dump restore publish pfadd
			hdel hexists hget hgetall hincrby hincrbyfloat hkeys hlen hmget hmset hscan hset hsetnx hvals
			lindex linsert llen lpop lpush lrange lrem lset ltrim rpop rpush sadd scard sismember smembers spop srem sscan
			xack xadd xdel xlen xrange xtrim zadd zcard zcount zincrby zrange zrangebyscore zrank zrem zremrangebyscore zrevrange zscan zscore`,
	} {
		for name := range strings.FieldsSeq(names) {
			unsupported[name] = spec
		}
	}
}

// SlotsOfRefused returns the slots that a refused command was meant for, or just AnySlot if they are not known. It
// returns none if the command concerns no key.
func SlotsOfRefused(args [][]byte) (slots []int) {
	if resp.Is(args[0], "ONCE") && len(args) > 5 {
		args = args[5:]
	}
	s := Lookup(Specs, args[0])
	isScript := resp.Is(args[0], "EVAL") || resp.Is(args[0], "EVALSHA") || resp.Is(args[0], "FCALL")
	switch {
	case isScript && len(args) > 2 && resp.Is(args[2], "1"):
		s = &Spec{FirstKey: 3, LastKey: 3, KeyStep: 1}
	case s == nil:
		s = Lookup(unsupported, args[0])
	}
	switch {
	case s == nil || s.FirstKey >= len(args) || resp.Is(args[0], "BATCH"):
		return []int{AnySlot}
	case s.FirstKey == 0:
		return nil
	}
	for i := s.FirstKey; i <= min(s.lastKey(args), len(args)-1); i += s.KeyStep {
		slots = append(slots, Slot(args[i]))
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}
