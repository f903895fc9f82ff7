# Packages, and what an upgrade of one may touch

Decision: nfpm and umoci build the package and the image, and a host runs copies of the programs that the package does not own.
It holds.
The code is in `deploy/package`.

An ordinary package replaces its program and restarts its unit. Here that would roll every host whenever `apt` happened to run, with no canary, and delete the program that `rollout back` needs.
So `postinst` only adds a file to the supervisor's folder of releases. The cost is some 30 MB for each version, which nobody deletes.

GoReleaser was not tried: its images need a container engine, or hold one program. umoci cannot be had by `go install` with a version, since its module has `replace` lines, so the tools have a module of their own.

The check found two mistakes. The unit's `ExecReload` needs `/bin/kill`, which a minimal Debian lacks. And a first version copied a build under its version's name only if it differed from the running one, so the name was missing on a machine that was installed later.
lintian's remaining errors are about Debian's own archive: static programs, the form of the copyright file, and no Debian changelog.
