# A build that has passed can run a rare command wrongly

**The case.** A new build differs from the old one only on a command that no client sends during any probation. Later one does, and a host that has passed answers it.

**Two runs that the hosts cannot tell apart.** Take a sound build, and a faulty one that is the same but for that command. Until the command comes, both have sent, stored and hashed the same bytes.
So whatever lets the sound build pass lets the faulty one pass. Hosts cannot try every command on every state, and whether two programs compute the same function is undecidable.

**The only other rule is never to trust the new build,** and to have the old one compute every answer. The rollout could then not restart a group's last old replica, and so would never end.
To put off the trust until just that restart moves the first wrong answer there and does not prevent it. It also leaves a group with one replica that may answer, so that one crash stops it, against the promise that writes go on with one replica down.

**What the defaults do.** Each later wave, each soak, going back, the commit and the hosts' own patrol compare again, and the running sum of results names the entry. The wrong replicas are then set aside, or the group stops if it is not known which they are.
