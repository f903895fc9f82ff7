# Verdicts from the clients' record, at be779b72

This adds to `found/record/VERDICTS.md`, whose verdicts I did not repeat unless they are listed. A star marks a promise that it left unexercised.

## Broken

| promises | scripts |
|---|---|
| 3 | 4, 7a; wrong sums in 2 and 3 |
| 9, 764 | 6a |
| 25, 903 | 1 |
| 104\* | 5 |
| 134 | 1, 2, 3, 4, 7a |
| 135 | 1, 6b |
| 174\* | 3, in its intent: the spare is no longer on probation, but was never compared |
| 702 | 4, beside a faulty build |
| 768\* | 2 |
| 769\* | 2, 3, 7a, 7b |
| 771\* | 7a, 7b |
| 772\* | 5, 6a, 6b |
| 773\* | 1, 4, 6a, 6b |

## Held

"Held" means that these runs put the promise to the test, and showed no breach. harness/runs.txt has the plans.

| promises | runs | how far |
|---|---|---|
| 2, 4, 13, 24, 28, 36, 43, 58, 113, 184, 186, 204 | t1, d1, d2, f1, l3, l4 | Now also with TLS, damage and a faulty canary. 4 only as stale reads. |
| 114, 116, 905, 907 | t1 | Under TLS, with renewals and SIGHUPs. |
| 309\*, 942\* | t1, d2, l3; 60 hosts by hand | Renewals with no restart, past the old certificates' end. Only the Go client verified certificates. Not the warnings. |
| 14, 64, 121, 752\* | d1, d2, l3, l4 | Only by the clients' record and the final checksums. Some group always had a sound copy. |
| 245\* | d1, d2, l4 | Salvaged hosts met only a host that had missed writes, and nothing was lost. |
| 197\*, 725\* | p1 | Never served, and refilled. The files that were set aside were not checked. |
| 67, 260, 728\*, 904 | t1, f1, l3 | Forgotten ids got `TOOOLD`, and none ran twice. 728 without state on disk. |
| 441\*, 857, 858, 860 | e1 | `KeepIDs` of a minute, with one wrong clock at a time. Retries began within 59 s. |
| 35, 265\* | by hand | Under TLS, also with a frozen majority. |
| 151, 490, 823 | d2, f1, p1 | 4 backups and 3 cuts, taken beside damage or a faulty canary. |
| 181, 784 | l3 | From 0.0.6, under TLS. |

## Undecided

- 153. In f1, one new write after a restore met a broken connection. See REPORT.md.

## Still not exercised

All others that `found/record/VERDICTS.md` lists so: 385 of its 401. Of those that a record could show, the nearest are 180, 183, 417, 774 and 775 (faulty builds of the kit, and disputes), 242, 244 and 401 (damage), and 169, 264 and 936 (passwords).
