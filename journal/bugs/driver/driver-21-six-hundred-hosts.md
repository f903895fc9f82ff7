# driver-21: the rollout of 600 hosts in one process no longer passed

**How it showed.** `TestSixHundredHostsRollInFiveWavesAndACanary` halted for lagging hosts on eight cores, and ran out of its 20,000 open files on twenty.

**The causes.**
- **The failure detector was quadratic.** Every 20 ms each host looked at every host whose address it knew, and it knows them all. That was 83% of the processor time of a fleet that had not even been founded.
  It is older than this round: on six cores ea7e7c7 had not founded the fleet after four minutes, while 87b7459, which the 28 s in [rollout.md](../../design/rollout.md) are from, passed in 91 s.
- **Connections were kept.** Each request for a copy of the directory left one open for 30 s. A host asks thirteen others as it starts (check-1), and the directory's five in turn. That took 7,000 descriptors at the start, and 2,400 all along.
- **Three more files a host:** one for the lock on the mark (core-2), and two for the witness (storage-13).

**The fix.** The detector and the watchdog look only at peers that were ever dialled or connected. A request for the directory closes its connection. The mark is written through the descriptor that locks it,
and the two notes beside it are not kept open while the witness's are.

**The tests.** `TestAHostThatIsOnlyKnownByItsAddressIsNotWatched` and `TestNoConnectionIsKeptAfterACopyOfTheDirectoryWasAskedFor` fail without the fix. Only the long test counts the files.
On six cores of a busy VM, whose disk it shared, it passed in 304 s: 40 s to found, 247 s forward and 9 s to commit. The cores are not full then, and most of the time goes to syncs.
A second run, while other tests loaded the machine, was stopped after 480 s of its 660, with 456 hosts on Pebble and no halt. So it needs a disk that is not too busy. A third, with the engine of 171ec37 on six cores, passed in 383 s.

**The cost.** Each long poll of the directory dials anew, as at rest it nearly always did. Between the switch and the commit, each batch opens one file in tmpfs. Neither was measured.

**What is left.** The test had 19,260 files open at its peak, which is 32 a host, so it has little to spare. A run that takes much longer needs one more a host, for flat's next segment.
Some 900 are the second connections of lanes that both ends dialled at once, which [stay by design](../../design/transport-connections.md).

**Attack**, on the transport's part, by reading. Every dial and every connection makes its peer a contact, also a dial with no address, so no loss goes unreported and no connection unwatched. It held.
