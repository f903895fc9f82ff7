package kit

import (
	"fmt"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// admit implements route.Admit. It refuses an entry that names a handler which this build lacks, or that the handler
// could not decode, since that would stop the group. It also holds the entry back until the group has the level of each
// handler, whatever the sender's build says.
func (s *Service) admit(write *afloat.Request) error {
	uses, err := state.HandlersIn(write.Command)
	if err != nil {
		return err
	}
	for _, call := range uses.Commands {
		handler, err := find(s.commands, "command", call.Name)
		payload := state.Untraced(call.Payload)
		if err != nil {
			return err
		} else if err := checkCallSize(call.Key, call.ID, payload); err != nil {
			return err
		} else if err := handler.check(payload); err != nil {
			return err
		}
		write.Level = max(write.Level, *handler.level)
	}
	for _, message := range uses.Messages {
		handler, err := find(s.messages, "message", message.Name)
		if err != nil {
			return err
		} else if err := handler.check(state.Untraced(message.Payload)); err != nil {
			return err
		}
	}
	for _, name := range uses.Migrations {
		migration, err := find(s.migrations, "migration", name)
		if err != nil {
			return err
		}
		write.Level = max(write.Level, migration.level)
	}
	return nil
}

func checkCallSize(key, id string, payload []byte) error {
	if size := len(key) + len(id) + len(payload); size > MaxCallBytes {
		return fmt.Errorf("it has %d bytes, and the limit is %d", size, MaxCallBytes)
	}
	return nil
}
