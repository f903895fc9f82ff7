# Installation, backup and restore, from the manual alone

A reader who wrote none of Afloat, a model, followed docs/install.md and docs/backup.md at dfb1d82, and read no source until the end.
No acknowledged write was lost, and no answer was wrong. Every command of the installation page worked as printed. **The backup of a committed fleet could not be restored from the pages.** That is mended.

## Method

Ten machines on one, each a network namespace and an overlay of a minimal Debian 12, with the package from `make release ARCHES=amd64`. Each store was a bind mount with a root-owned `lost+found`.
Shell functions stood in for `ssh` and `systemctl`, and ran the unit's `ExecStart` as its user. The installation page's blocks were cut out and run unchanged.
Not tried: systemd and so the unit's sandbox and `LimitNOFILE`, reboots, separate disks, an operator who is not root, the archive and the image.

The load was `afloat bench` at 2,000 requests a second over 50 MiB, and a `redis-cli` loop that noted when each numbered key was sent and acknowledged. Times are single runs on a shared machine.

| step | commands (a loop is one) | time | checked |
|---|---|---|---|
| build; install | 1; 1 a machine | 36 s; 2.8 s | |
| from nothing to a GET with TLS and AUTH | 11 | 0.6 s | |
| a join, with `rebalance` | 7 | 3.1 s | |
| an operator and a viewer | 4 | 0.1 s | The viewer's drain and backup were refused, and logged. |
| a password's rotation | 6 | 2.1 s | The old one was refused 2 s later. |
| renewing certificates | 3 | 0.2 s | |
| backup; check | 1; 1 | 0.3 to 1.3 s; 0.03 s | Six damaged copies all failed the check. A restore refused the one that it was given. |
| restore on three other machines, beside the live fleet | 2, after starting the hosts | 3.7 s | All 504 keys from before the backup were there, 5 of 25 from during it, and none of 726 from after. |
| forward, back, forward and commit there | 4 | 4.5, 2.1, 5.6 and 0.3 s | 110,739 answers were right, and none failed. |
| restore of that fleet on two machines, with another name and authority | **stuck**, then a guess | 3.1 s | All 261 keys from before were there, also after a restart. |

Through all of that the live fleet gave 394,968 right answers with no failure, kept all 2,539 numbered keys, and got none of the drill's.

## Findings

| what | now |
|---|---|
| The unit starts an empty host on v1, so a restore after the commit said "start it on the release that the backup is of". No page said how, and `rollout forward` advised `afloat init`. The reader guessed at the supervisor's state file. The page's test had started its hosts on v2, without the unit. | A restore restarts such hosts on the committed release. Three runs from the new package took 3.4 to 4.7 s, with every key there, and a rollout followed the last. The page also gives the way by hand. |
| The page let a drill use the live certificates. They name the old addresses: `afloat` and `redis-cli` did not mind, and `openssl s_client -verify_ip` did. The steps of a restore had no certificates at all. | The page has `afloat certs`. |
| It never said to point `AFLOAT_CLUSTER` at the new file. Word for word, the restore went to the live fleet, which refused it. | The page says so. |
| `status` on empty hosts advised `afloat init`, which a restore forbids. | It names `afloat restore` too. |
| `afloat bench` without a password said that the server refused it. | It names `--password-file`, as does the page. |
| With `BACKUPS` unset, `backup` said "mkdir : no such file or directory". | It says that `--to` is empty. |
| Unsaid: the operator's machine needs `afloat`, `redis-cli` and one `bash`; the package needs `procps`, and does not make the store's folder; the join's loop prints an error; `rebalance` asks; a backup lacks the password. | The pages say so. |
| The reader's loop used `password.next` before the hosts had it, and 14 writes were refused without effect. | That was the reader's slip. The page now says "only then". |

Left as they are:

- `backup check` names only the first bad file, and ends its message with "invalid request (not applied)".
- Stopping all three hosts at once took 15 s each time. That was not traced.
- Writes paused for up to 1.3 s at rest, on both fleets, while the p99 of reads stayed near 10 ms. All stores shared one disk with other work, and the kernel reported I/O pressure. That was not traced either.

## Changed checks

`TestARestoreBringsBackEveryGroupWithItsIdsBackendAndLevel` demanded that a host on v1 is refused. Its host now has no v2 installed, and must be refused with the same words and the remedy.
`TestARestoreRestartsEmptyHostsOnTheCommittedRelease` covers a host that has v2, one whose v2 fails, and one that serves.
