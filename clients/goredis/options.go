package goredis

import (
	"fmt"
	"reflect"

	"github.com/redis/go-redis/v9"
)

// setOptions makes a client send all of a caller's commands by one proxy, and only after the hooks have seen them. It
// reports whether the client gives its sockets the deadlines of contexts.
func setOptions(client any) (followsContexts bool) {
	switch c := client.(type) {
	case interface{ Options() *redis.Options }:
		useHalfDuplex(client, c.Options())
		return c.Options().ContextTimeoutEnabled
	case interface{ Options() *redis.ClusterOptions }:
		// The "replicas" are other proxies, and commands that go by two proxies keep no order.
		if o := c.Options(); o.ReadOnly {
			o.ReadOnly, o.RouteByLatency, o.RouteRandomly = false, false, false
		}
		useHalfDuplex(client, c.Options())
		return c.Options().ContextTimeoutEnabled
	case *redis.Conn, *redis.Tx:
		return true // That is not known.
	default:
		panic(fmt.Sprintf("goredis: a %T may send one slot's commands by two proxies; a proxy serves every key, so use a Client or a ClusterClient", client))
	}
}

// useHalfDuplex creates a client's two AutoPipeliners without full duplex, under which a command is sent before the
// hooks can mark it. go-redis keeps the first of each that is asked for, and ignores the options of later calls.
// Reflection lets this compile with the versions that have no AutoPipeliner.
func useHalfDuplex(client, options any) {
	given := reflect.ValueOf(options).Elem().FieldByName("AutoPipelineOptions")
	if !given.IsValid() {
		return
	}
	changed := false
	if !given.IsNil() {
		half := reflect.New(given.Type().Elem())
		half.Elem().Set(given.Elem())
		if full := half.Elem().FieldByName("FullDuplex"); full.IsValid() && full.Bool() {
			full.SetBool(false)
			given, changed = half, true
		}
	}
	c := reflect.ValueOf(client)
	for _, create := range []reflect.Value{c.MethodByName("AutoPipelineWithOptions"), c.MethodByName("AsyncAutoPipelineWithOptions")} {
		if !create.IsValid() {
			continue
		}
		// If the options are wrong as they were given, the application's own call will say so.
		if failure := create.Call([]reflect.Value{given})[1]; changed && !failure.IsNil() {
			panic(fmt.Sprint("goredis: the client's AutoPipelineOptions do not work without FullDuplex: ", failure))
		}
	}
}
