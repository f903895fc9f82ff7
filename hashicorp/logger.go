package hashicorp

import (
	"context"
	"log/slog"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

// loggerOf returns a logger that writes where hashicorp/raft would.
func loggerOf(conf *raft.Config) *slog.Logger {
	to := conf.Logger
	if to == nil {
		to = hclog.New(&hclog.LoggerOptions{Name: "afloat", Output: conf.LogOutput, Level: hclog.LevelFromString(conf.LogLevel)})
	}
	return slog.New(logHandler{to})
}

type logHandler struct{ to hclog.Logger }

// levelOf converts a level of slog to one of hclog. slog's levels are four apart, and hclog's are one apart.
func levelOf(l slog.Level) hclog.Level { return hclog.Info + hclog.Level(l/4) }

func (h logHandler) Enabled(_ context.Context, l slog.Level) bool {
	return levelOf(l) >= h.to.GetLevel()
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	var pairs []any
	for a := range record.Attrs {
		pairs = append(pairs, a.Key, a.Value.Resolve().Any())
	}
	h.to.Log(levelOf(record.Level), record.Message, pairs...)
	return nil
}

func (h logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, a := range attrs {
		h.to = h.to.With(a.Key, a.Value.Resolve().Any())
	}
	return h
}

func (h logHandler) WithGroup(name string) slog.Handler { return logHandler{h.to.Named(name)} }
