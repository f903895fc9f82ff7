//go:build known_failures

package fleet

import (
	"io"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestABackupIsPartialThoughNoHostRemembersTheUnlistedGroupThatItLacks(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := loseUnlisted(t)
		f.accept(4)
		f.mustFail(f.Backup(f.ctx, 4, io.Discard), afloat.ErrPartialBackup)
	})
}
