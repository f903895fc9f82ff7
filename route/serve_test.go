package route

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/afloat-raft/afloat"
)

func TestACallThatBreaksOffIsNotCalledInvalid(t *testing.T) {
	for body, want := range map[io.Reader]error{
		strings.NewReader(`{"group":`): afloat.ErrUnavailable,
		io.MultiReader(strings.NewReader(`{"group":`), iotest.ErrReader(os.ErrDeadlineExceeded)): afloat.ErrUnavailable,
		strings.NewReader(`{"group":"one"}`):                                                     afloat.ErrInvalid,
	} {
		if err := unreadable(json.NewDecoder(body).Decode(new(call))); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
