package state

// The payload of a command, a message or an event may begin with a W3C trace context. That is the byte 0xff, with which
// no CBOR value begins, and then the trace id, the parent id and the flags. So a payload without a trace context takes
// no extra byte.

// TraceMark begins a trace context, and TraceBytes is its whole length.
const TraceMark, TraceBytes = 0xff, 1 + 16 + 8 + 1

// SplitTrace returns the trace context with which a payload begins, or nil, and the value.
func SplitTrace(payload []byte) (trace, value []byte) {
	if len(payload) <= TraceBytes || payload[0] != TraceMark {
		return nil, payload
	}
	return payload[:TraceBytes], payload[TraceBytes:]
}

// Untraced returns a payload without its trace context.
func Untraced(payload []byte) []byte {
	_, value := SplitTrace(payload)
	return value
}
