# Asking a program whether it can start

**The problem.** A misspelt key was put into the hosts' `--config` file during a rollout. Status called the way back open, and `rollout back` stopped a host that then started on neither release.
Each earlier cause of a failed start had got a check of its own, such as a list of the flags that 4e5f285d lacks.

**The design.** `afloat host --check` reads the flags and every file that they name, and opens no store and no port. A supervised host runs it, with the supervisor's arguments, before it obeys an order to restart.
It also does so for its own program and the ends of an open rollout, whenever one of those files has changed, so that status and plans know within two seconds. The list of flags is deleted.

| question | options | choice |
|---|---|---|
| How is the target told to check? | A variable in the environment, or a flag. | A flag. A build that ignored the variable would start a second host. |
| 4e5f285d has no such flag. | List what it cannot read; or have this build judge for it; or run it so that it must fail late. | It is run with an admin address that is none. It has then read its flags, both JSON files, the password and the certificates, and has not opened the store. Its source is frozen, so that order holds. |
| The release is a script. | Run it anyway, or not. | Only a Go build of this command is run. A script may ignore its arguments, or count its starts, as one test's does. This build then judges, since the supervisor returns to it if the target fails. |
| Whose arguments? | The host's own, or the supervisor's. | The supervisor's, from `/proc`, so that one of 4e5f285d will do. A script may add flags for one release only. |

The check of a certificate's files stays. It also serves restart commands and applications that give no `Options.Check`.

**What is left.** A host that runs 4e5f285d checks nothing, so before the first rollout from it, run `afloat host --check` by hand. So must a restart command. The old program's check ends before it judges `--election-timeout`, `--shards` and the Raft address.
The driver's message still lacks the last error of a host that was stopped and did not come up.
