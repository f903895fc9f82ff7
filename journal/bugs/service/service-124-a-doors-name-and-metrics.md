# service-124: a stranger could take a door's socket name, and read its metrics

**Found by** a reading of the manual's security page.

**The causes.** Anyone can compute the name of a supervised door's Unix socket, and the abstract namespace has no permissions. The address of `--metrics` asked for nothing.

**The fix.** If a stranger holds the name, the door adds a random suffix, and callers find that in the kernel's list of sockets. Each end checks the other's user, as before.
A socket in a private folder was not built, since hosts and supervisors of 93481c62 would then never find a new door.
Metrics ask for the credential that the door's clients need, under its TLS.

**The tests.** `TestAStrangerWhoHoldsANameKeepsNobodyFromListeningOrCalling`, `TestADoorWithAPasswordShowsItsMetricsToNoStranger`, `TestADoorBesideAnApplication`.

**The cost.** A scraper of a door with a credential must be given that. A call of a door that is down reads the kernel's list.

**What is left.** A stranger can take the TCP port, as with any server. While one holds the name, processes of 93481c62 do not find the door.
