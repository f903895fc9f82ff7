# service-80: a door showed a dead certificate, or lent its own to anyone

**Found by** an independent test of operators' tools, and an independent reading of the security notes.

**How it showed.** After the authority was replaced, every write at the hosts' doors failed, while status was healthy. Each machine still had an old copy of the folder `client`.
And `afloat door` on loopback, without a password, let every user of its machine into a cluster that asks for certificates.

**The causes.** The copy was judged by its own `ca.crt`. Loopback was trusted whatever lay behind the door.

**The fix.** A door shows the copy only if its own port would admit it. `afloat door` does not start with credentials for the hosts and none for its clients, unless it has `--insecure`.

**The tests.** `TestADoorShowsNoClientCertificateOfAnEarlierAuthority`, `TestADoorBesideAnApplication`.

**The cost.** Such a door needs another flag, and so a restart: at SIGHUP the old process serves on.

**What is left.** Another user can take a supervised door's socket name first, as they can its TCP port. A door's metrics are open.
