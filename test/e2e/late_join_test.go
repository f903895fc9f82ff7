package e2e

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Each local host is given the cluster file of the founding, so a new one must be told of the later hosts too.
func TestALocalHostJoinsThoughEveryFounderIsRetired(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New})
	for founder := afloat.HostID(1); founder <= 3; founder++ {
		heir, err := r.Add(r.ctx, "", "")
		r.check(err)
		r.operate("host accept", "--host", heir)
		r.operate("host replace", "--host", founder, "--with", heir)
		r.eventually("the retired host has stopped", func() bool { return !r.Running(founder) })
	}
	last, err := r.Add(r.ctx, "", "")
	r.check(err)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		dir, err := r.Fleet().Directory(r.ctx)
		r.check(err)
		if _, joined := dir.Host(last); joined {
			break
		}
		if time.Since(began) > 15*time.Second {
			t.Fatalf("host %d has not joined", last)
		}
	}
	// A retired host has nothing to hand over.
	r.refuses("holds none", newProgram, r.operatorArgs("host replace", "--host", 1, "--with", last)...)
}
