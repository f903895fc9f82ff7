# fleet-97: an emptied host never got the directory if its join host was retired

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Its groups refilled it, but its door served nothing, and it obeyed no driver.

**The cause.** Hosts only pull the directory, and this one knew no address that answered.

**The fix.** Every 3 s each host tells the next one in turn its own address. A host that has no copy also asks the last caller.
It does so only once it belongs to a cluster, as after its first refill, since it could not otherwise tell its own cluster from a rehearsal that lists its address.

**The tests.** `TestAnEmptiedHostGetsTheDirectoryThoughItsJoinHostIsRetired`, and the finder's script.

**The cost.** One small request a host every 3 s, to a new endpoint, which 93481c62 answers with 404. Until it has a copy, such a host cannot know that a caller is retired.

**What is left.** An emptied spare, which no group refills, must still be started with the address of a host that runs. So must a host that is given no addresses of its own. `TestAnEmptiedSpareGetsTheDirectoryThoughItsJoinHostIsRetired` is expected to fail.
