package replica

import "testing"

func TestAnAnswerThatSendsTheCallerElsewhereIsNoError(t *testing.T) {
	for err, want := range map[error]uint64{
		nil: 0, ErrNoReplica: 0, ErrInvalid: 0, stoppedBy(ErrProbation): 0,
		ErrBusy: 1, ErrUnavailable: 1, ErrDiskFull: 1, stoppedBy(ErrDiverged): 1,
	} {
		var gate Gate
		if gate.CountError(err); gate.totalErrors() != want {
			t.Errorf("%v counts %d times", err, gate.totalErrors())
		}
	}
}
