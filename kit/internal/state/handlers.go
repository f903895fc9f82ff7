package state

import (
	"errors"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
)

// Handlers are the application's handlers that an entry names, with their input.
type Handlers struct {
	// A message has only its Key, Name and Payload set.
	Commands, Messages []Call
	Migrations         []string
}

var errMalformedMessage = errors.New("a message in the delivery is malformed")

// HandlersIn returns the handlers that an entry would run. It fails for an entry that would stop a replica whatever its
// handlers are. Any other malformed entry is answered as such when it is applied.
func HandlersIn(entry []byte) (h Handlers, _ error) {
	r := field.NewReader(entry)
	switch o, _ := readOp(&r); o {
	case opDeliver:
		_, _ = r.Uint(), readSet(&r)
		for _, p := range readParcels(&r) {
			for _, message := range p.Messages {
				l, err := decodeLetter(message.Row)
				if err != nil {
					return h, errMalformedMessage
				}
				h.Messages = append(h.Messages, Call{Key: l.key, Name: l.name, Payload: l.payload})
			}
		}
	case opMigrate:
		for r.Len() > 0 {
			h.Migrations = append(h.Migrations, string(r.Bytes()))
		}
	default:
		h.Commands = slices.Collect(CommandsIn(entry))
	}
	return h, nil
}
