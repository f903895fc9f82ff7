# Real processes on one machine, and who restarts them

**Problem.** The demo, the end-to-end tests and `afloat local` need hosts that outlive the command that started them, stay
down when killed, change release when a rollout asks, and leave nothing behind.

**A supervisor for each host, and no daemon.** One daemon for the cluster would need a control socket, and would be a path
that production never takes. With `afloat supervise` on every host, each local rollout tests what the systemd unit runs.
I did not build the daemon. The price is two processes a host.

**The host's line to its supervisor is a pipe**, with two words: `up` and `next NAME`. An exit code cannot carry a name, and
a request file would survive a kill. `next` counts only if the host then exits with status 0, so one that is killed while it
drains stays down. A release is remembered only once it has come up: otherwise one refused `start --release v1` on a switched
store would make every later start fail too.

My first rule ended a new release's trial when it said `up`. That leaves a release which panics on its first entry in a
crash loop, so the trial now lasts two minutes. Falling back is safe at any time, because the old release refuses a store
that it cannot use, and the new one is then tried again.

**A process id in a file proves nothing.** It may have been reused, and a zombie answers `kill -0`. So the host's log is
locked before it becomes the supervisor's output. The host inherits it, and the lock lasts exactly as long as either lives.
No signal is sent without it.

**`down` does not drain.** When all hosts stop there is nobody to hand over to, and each could wait out its 15 s. A signal of
its own says so.

**Ports are reserved, not only checked.** At first a cluster took any range that was free at that moment. In six runs of the
end-to-end tests, one host then found its port taken. A cluster now holds a UDP socket on each block of ports that it picked,
which other clusters respect even while its hosts are down.

**Measured** on a shared 32-core Xeon with a load average above 30, with empty stores:

| command | time |
|---|---|
| `afloat local up --hosts 10 --groups 64 --release v1` | 0.24 s |
| `afloat local up --hosts 60 --groups 400 --release v1` | 0.57 s |
| then `afloat status`, `afloat rollout forward`, `afloat local down` | 0.04 s, 2.9 s, 0.10 s |

`AFLOAT_LONG=1 go test ./e2e -run FourThousand -v -parallel 1`, 4,000 groups x 5 on five processes:

| release | every group has a leader | a write to every group | a killed host catches up | peak memory a host |
|---|---|---|---|---|
| v1 | 0.54 s | 0.11 s | 0.20 s | 83 to 96 MiB |
| v2, commit included | 0.96 s | 0.08 s | 0.35 s | 95 to 122 MiB |

A rollout of ten small hosts takes under two seconds, which nobody can watch. Most of the demo's 86 s is therefore soak time
between waves. With `--beat 0` it takes 15 s.

**What the end-to-end tests found.** `group recover` on a five-host fleet that had lost three waited 30 s and named no remedy,
because the directory had lost the same three. It now plans both, and recovers the directory first. To see that the tests can
fail, I took the comparison with the mark out of the store: `TestARestoredHostDoesNotOutvoteAnAcknowledgedWrite` read the old value.
And with the client's request ids left out, the kill test's history was not linearizable on either release.
