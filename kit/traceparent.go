package kit

import (
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/kit/internal/state"
)

type traceKey struct{}

// traceParent is a header as W3C Trace Context defines it. A version after 00 may have more fields.
var traceParent = regexp.MustCompile(`^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-([0-9a-f]{2})(-.*)?$`)

// WithTraceParent returns a context whose commands belong to a trace. header is the value of a traceparent header, as W3C Trace Context
// defines it and OpenTelemetry sends it. One that is empty or invalid is ignored, as that standard demands.
//
// The trace reaches the command's handler as [Tx.TraceParent], the handlers of all messages that follow from it, and their events.
// It is no part of the command, so a retry may have another.
func WithTraceParent(ctx context.Context, header string) context.Context {
	f := traceParent.FindStringSubmatch(strings.TrimSpace(header))
	if f == nil || f[1] == "ff" || f[1] == "00" && f[5] != "" || strings.Trim(f[2], "0") == "" || strings.Trim(f[3], "0") == "" {
		return ctx
	}
	return context.WithValue(ctx, traceKey{}, must(hex.AppendDecode([]byte{state.TraceMark}, []byte(f[2]+f[3]+f[4]))))
}

// traced prefixes a command's payload with the trace context in ctx, if there is one.
func traced(ctx context.Context, payload []byte) []byte {
	if trace, has := ctx.Value(traceKey{}).([]byte); has {
		return slices.Concat(trace, payload)
	}
	return payload
}

// TraceParent returns the traceparent header of the request that has led to this handler, or "": see [WithTraceParent].
// It is the same on every replica. A timer's handler has none.
func (tx *Tx) TraceParent() string { return formatTrace(tx.tx.Trace) }

// tracedBuffer returns a buffer for encoding a message or an event. It begins with the handler's trace context, if
// there is one.
func (tx *Tx) tracedBuffer() []byte { return append(tx.tx.Buffer(), tx.tx.Trace...) }

func formatTrace(trace []byte) string {
	if trace == nil {
		return ""
	}
	return fmt.Sprintf("00-%x-%x-%x", trace[1:17], trace[17:25], trace[25:])
}
