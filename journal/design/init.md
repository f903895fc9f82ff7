# Founding a fleet, and whose directory to believe

**Problem.** Hosts founded a fleet whenever they all started empty, so with every volume unmounted 100 + 1 came to 1. And a host believed any copy of
the directory that had the right name and a higher version, so one leftover file made 343 of 400 acknowledged keys read as nil.

**Founding.** `afloat init` draws the cluster's id, and has the host with the lowest id found the directory's group, and write its cluster file's draft
into that log. That host checks the hosts of its own file, since the operator's may list only a few. The application's groups are then founded by their own hosts.

A group must never be founded twice, but its founding and the directory's note of that are two writes. We weighed:

1. *Note it first, and create it at most once.* A host that dies in between leaves a group that can never exist.
2. *Create it first, and route no client until it is noted.* Chosen. A group that loses every disk in between held no write. A host asks the directory's
   quorum before it creates anything, because a wiped host that replays the log sees the first version again, in which nothing is founded.

Only a group's first host calls `Create`, at each start until the directory notes the founding. It used to take every founder, and one that had lost its disk
could block the founding for good. `init` also [accepts the stores](accepting-stores.md) of the hosts that it finds empty.

**The directory.** A version orders the copies of one log only. So a copy also names the cluster and the incarnation of the directory's group, and replaces another
only if it is later in the same log or comes from a recovery of it (`fleet/revision.go`). An empty host has nothing to compare with, so it joins the cluster whose
directory has a quorum. An operator's client has no store either, and goes by the majority of the hosts that answer.

The cache is a note in the store, so it is mounted, restored and deleted with the data. The host's addresses are needed before the store opens, so the note is also read
offline, and then used for addresses alone.

**What remains.** With every volume missing, nothing can tell the hosts from new ones. They wait, and `status` names both causes; an
`init` in a start script would found an empty cluster. An empty host also takes the id of the first peer that connects to it, even if that runs on an earlier cluster's store.
`status` then names it, and its folder has to be emptied again.
