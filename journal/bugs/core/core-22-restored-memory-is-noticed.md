# A peer had heard a machine since its snapshot, and made no use of that (core-22)

*The counter of written frames that is told of below has been replaced by [echoes](../../design/restored-memory.md), and both tests under "What is left" now pass.*

**How it showed.** Hosts 1 and 2 saved a write while host 3 was cut off. Host 1 died, and host 2 was [put back with its memory](../../limits/impossible-restored-memory.md), to a moment before its last signs of life to host 3. The two elected a leader, and the write was gone.

**The cause.** Only a candidate's log was remembered, and a follower shows its log to no other follower.

**The fix** is `internal/transport/memory.go`. A process counts the frames that it writes to each host on each lane, and its handshake gives that number. The reader counts on from there, and its own handshakes say how far it has come with the host's last four processes.
A process that has yet to write such a frame was put back. It refuses that connection and every later one, voids its mark, and stops. Its next start is like one after a reboot, which is a case that the models and the simulator have: no rule on who votes or counts has changed.

A sync number in each sign of life was the first idea. Frames need no new message, and the host judges itself, so that no late message can look like one that has gone back.
It could be made stale and not unproven. But a cluster whose machines are all put back, to moments a little apart, would then need a recovery, and now heals once they are restarted.

**The tests.** `TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumWithAPeerThatHasHeardItSince` starts a host on its old disk, with its old mark and boot. It read 0 for 1 without the fix, in three runs of three.
`internal/transport/memory_test.go` has both ends of the handshake, a stranger, and two machines under one id whose connections come and go, of which none may be stopped. Three planted bugs, `mark-*`, are caught. No real virtual machine was put back.

**The cost.** Two fields at the end of the handshake, which earlier builds skip, and a counter for each read and write. Not measured. A host's key can stop a peer and leave it unproven, as it could already stop its replicas.

**What is left.**
- No peer that the machine meets has heard it since, and remembers: it was cut off, has restarted, or runs an earlier build. With over 64 peers, hosts send no signs of life.
- The process restarts before its first handshake, and so has a new boot (`TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumThoughItsProcessRestartsFirst`, which reads 0 for 1).
  *Tried:* a process doubts itself if a peer has heard an earlier one. The machine was then stopped, but so was every host that had merely restarted.
  To tell them apart, the numbers must outlive the process beside the mark, and be written there before their frames. That is possible, but is a new file and a write on the path of every message, and was not built.
- It writes as many frames to its dead connections as it has forgotten, in the two seconds before it closes them. By reading, that hides a snapshot of some seconds; or of minutes, with thousands of groups on dialect 1, where each message is a frame
  (`TestAProcessThatHasForgottenAFrameIsToldThoughItHasWrittenAsManyInVain`). *Tried:* to count only what was written before the last frame from that peer. That test passed, but a sound process was stopped in
  `TestNoProcessIsTakenForOneThatWasPutBack…`, since a frame can be read and never answered. Frames would have to differ between the two runs, which takes new bytes in both dialects.
- An operator can still vouch for it, against the advice in its last error, or reboot it under `TrustDisk`, which is the same (`TestAVouchingForAnOldDiskLosesNoWrite`).

**With `TrustDisk`** a mere restart made it proven again, since the mark was emptied, and that setting believes a disk without one. The mark now says that it is void, and the next start is unproven whatever the settings.
`TestAHostThatIsPutBackWithItsMemoryIsNotProvenByARestartThoughDisksAreTrusted` found it proven without that. Earlier builds take such a mark for none, as before.

**Attack.** By reading, no reader's number can pass its writer's. A frame is counted before it is written, on one path for messages and keepalives. A handshake takes its number before that connection carries any frame. A peer's counters are never dropped, and a second machine has another boot.
A retired key is refused before the check. Real hosts of ea7e7c7 and f331ca7 took the longer handshake, through pauses that closed their connections and through restarts, and nobody was stopped. It held.

**Second attack,** on the void mark, by someone else. It held under `TrustDisk` through crashes at every step of the next start, through a second restart, and through each offline tool. The last two are now among the fates of `internal/store/open_test.go`.
By reading, ea7e7c7 takes it for no mark. `afloat store forget` deletes it, as a reboot does, so do not run that on such a host if its disk is trusted.
