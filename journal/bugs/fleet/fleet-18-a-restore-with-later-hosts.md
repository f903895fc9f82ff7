# fleet-18: a fleet could not be restored once a later host held its directory

**How it showed.** Host 4 had replaced host 3, and then all hosts were restored as docs/backup.md says. `host accept --host 4` advised `afloat init`. `group recover` asked for host 4 to be named with `--dead`,
and then refused that, since "the fleet has no host 4". No group could be recovered.

**The cause.** A backup has the directory only as a log. Restored hosts know the fleet from their cluster files, or from the directory's last snapshot, and commands asked only the hosts in that.

**The fix.** While the directory has no leader, a survey also asks the hosts in the operator's cluster file. The errors say to add the host there, and so does the page. `--dead` takes any voter of the survivor.
A recovery goes by the survivor's voters, and not by where the cluster file would have placed the directory.

**The tests.** `fleet/restore_with_later_hosts_test.go`. Without the fix host 4 cannot be accepted even if the file lists it, and the advice is `init`.

**The cost.** The operator must keep a cluster file that lists every host. A host that an old snapshot of the directory still counts on must be named with `--dead`, though it was retired.

**Attack** (by reading). It held: a client's first survey already asked those hosts, retired ones are left out, and the survivor's own probes still guard a host that was wrongly named dead.
