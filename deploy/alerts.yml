# Prometheus rules for a fleet that is scraped under the job name "afloat".
# A rollout restarts hosts, copies stores and moves leaders on purpose, so each
# rule waits for longer than that takes. Set the two latency limits for your disks.
groups:
  - name: afloat
    rules:
      # Not serving, or data at risk.
      - alert: AfloatNoLeader
        expr: sum by (job) (afloat_replicas_leaderless) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas know no leader."
          action: "`afloat status` names the groups, and says whether starting a host or vouching for one will do."
      # Only a running replica reports that it has no leader. Set the 3 to the fewest replicas that a group has.
      - alert: AfloatManyHostsDown
        expr: count by (job) (up{job="afloat"} == 0) >= 3 or max by (job) (up{job="afloat"}) == 0 or absent(up{job="afloat"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "So many hosts do not answer that a group may have no replica left to report it."
          action: "`afloat status` says whether any group is without a leader."
      # Each attempt counts, and a handover may refuse a few. So this takes a share of all requests, for longer than a host's restart.
      - alert: AfloatRequestsFail
        expr: >
          sum by (job, instance) (rate(afloat_request_errors_total[2m])) > 0.1
          + 0.01 * sum by (job, instance) (rate(afloat_writes_total[2m]) + rate(afloat_reads_total[2m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} requests a second fail on {{ $labels.instance }}, which is over a hundredth of its traffic."
          action: "See the cause in afloat_request_errors_total. For `busy`, `afloat group list` names the hot groups, and `afloat rebalance --dry-run` says whether moving leaders would help."
      - alert: AfloatRepairHeldBack
        expr: max by (job) (afloat_repair_held_back) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "So much of the fleet is out of reach that nothing is repaired automatically."
          action: "`afloat status` names the hosts. Bring them back, or run `afloat repair` if they are gone."
      - alert: AfloatReplicaStopped
        expr: afloat_replicas_stopped > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have stopped for a fault."
          action: "`afloat status` gives the reason."
      - alert: AfloatReplicasAwaitAcceptance
        expr: afloat_replicas_awaiting_acceptance > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} do not vote, because too many of their peers are on stores that are not yet accepted."
          action: "Reboot no other host. Check the mounts, and run the `afloat host accept` that `afloat status` gives."
      - alert: AfloatOtherHistory
        expr: afloat_replicas_other_history > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} keep meeting another history of their group."
          action: "`afloat status` names the groups and hosts. Stop those that hold the wrong history."
      - alert: AfloatReplicasDiffer
        expr: max by (job) (afloat_groups_diverged) > 0 or max by (job) (afloat_groups_differing) > 0
        labels: {severity: page}
        annotations:
          summary: "The replicas of some groups hold different states, or have given different results."
          action: "Do not commit. `afloat status` names the groups, and `afloat group checksum` the hosts. In a rollout, run `afloat rollout back`, and otherwise `afloat group refill`."
      - alert: AfloatBackendsDiffer
        expr: afloat_mirror_mismatch > 0
        labels: {severity: page}
        annotations:
          summary: "The two backends on {{ $labels.instance }} hold different data. It will not switch."
          action: "Do not commit. `afloat status` names the group; suspect the disk or the new backend."
      - alert: AfloatDiskFilling
        expr: predict_linear(afloat_store_free_bytes[1h], 4 * 3600) < 0 and afloat_store_free_bytes < afloat_store_bytes
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours."
          action: "Add space, or end a migration with `afloat storage abort`."
      - alert: AfloatDiskShort
        expr: afloat_store_space_pressure > 0.75
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is short of disk space, and takes snapshots several times as often as it should."
          action: "Add space, or move replicas away. Next it will delete its mirror, and then refuse data."
      - alert: AfloatMirrorEvicted
        expr: afloat_mirror_evicted == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has deleted its mirror to make room. Going back needs a copy."
          action: "Add space, and the way back is made again by itself. Copy any other mirror with `afloat storage migrate`, or accept the loss with `afloat storage drop`."
      - alert: AfloatDiskFull
        expr: afloat_store_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Its groups go on without it, or refuse new data if they cannot."
          action: "Add space, delete data or move replicas away. The host catches up by itself."

      # Serving, with less to spare.
      - alert: AfloatHostDown
        expr: up{job="afloat"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "Its replicas are made again by themselves. Start it, or retire it with `afloat repair --dead`."
      - alert: AfloatRepairBlocked
        expr: max by (job) (afloat_repair_blocked) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The replicas of a dead host cannot all be made again."
          action: "`afloat status` says why. As a rule the fleet needs another host."
      - alert: AfloatGroupsNarrow
        expr: sum by (job) (afloat_groups_narrow) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups are spread worse than the zones allow, so the loss of one zone may stop them."
          action: "`afloat status` names them. Start hosts in the zone that lacks them, or run `afloat rebalance`."
      - alert: AfloatCertificateEndsSoon
        expr: afloat_certificate_remaining_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days."
          action: "Run `afloat certs` again, and give every host and client its new folder."
      - alert: AfloatCertificateAboutToEnd
        expr: afloat_certificate_remaining_seconds < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 3 days. The host then stops serving."
          action: "Run `afloat certs` again, and give every host and client its new folder."
      - alert: AfloatCertificateUnusable
        expr: afloat_certificate_unusable > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot load its certificate's files, and could not start again."
          action: "`afloat status` gives the reason. Give the host its whole folder again."
      - alert: AfloatBackupIsOld
        expr: min by (job) (afloat_backup_age_seconds) > 30 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The fleet has no backup from the last 30 hours."
          action: "Run `afloat backup`, and see why the scheduled one has failed."
      - alert: AfloatArchiveLags
        expr: min by (job) (afloat_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive lacks more than a minute of writes. The fleet serves on."
          action: "See that `afloat archive` runs, and read what it prints. If it was ended on purpose, run `afloat archive forget`."
      - alert: AfloatArchiveWaitsForGroup
        expr: max by (job) (afloat_archive_waits_for_group) > 0 and min by (job) (afloat_archive_lag_seconds) > 60
        labels: {severity: ticket}
        annotations:
          summary: 'Group {{ printf "%.0f" $value }} has no quorum, so the archive has no new cut of one instant. The log of the others is still copied.'
          action: "`afloat status` names every such group, and says how to give it a quorum."
      - alert: AfloatStoreNotAccepted
        expr: afloat_store_accepted * on (job, instance) group_left (id) afloat_host_info == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs on a store that nobody has accepted. Its disk is new, or its volume is not mounted."
          action: "Mount the volume. If the disk is meant to be new, run `afloat host accept --host {{ $labels.id }}`."
      - alert: AfloatStrangerRefused
        expr: increase(afloat_stranger_refusals_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has refused a host of another cluster with the same name."
          action: "`afloat status` gives its address. Stop it, or mend its cluster file or its folder."
      - alert: AfloatGroupsDegraded
        expr: sum by (job) (afloat_groups_degraded) > 0 unless max by (job) (afloat_rollout_active) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups have a voter that is down or behind."
          action: "Restart no other host until `afloat status` is healthy."
      # A repair holds the claim too, and must not mute this. Only a rollout has waves.
      - alert: AfloatGroupsUnderReplicated
        expr: sum by (job) (afloat_groups_under_replicated) > 0 unless max by (job) (afloat_rollout_active * afloat_rollout_waves) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups have fewer replicas than they should."
          action: "Start the hosts that are down, or run `afloat repair`."
      - alert: AfloatReplicasNotProven
        expr: afloat_replicas{standing!="proven"} > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are still {{ $labels.standing }}."
          action: "They catch up by themselves once their groups have a quorum. Check the host's network and disk."
      - alert: AfloatLeadersTimingOut
        expr: sum by (job) (increase(afloat_elections_total{cause=~"timeout|no_progress"}[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Leaders keep falling silent, or getting nothing done."
          action: "Look for lost packets, or a host that is short of CPU."
      - alert: AfloatCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(afloat_commit_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One commit in a hundred takes over {{ $value | humanizeDuration }}."
          action: "If a rollout is under way, `afloat rollout pause` shows whether that is the cause."
      - alert: AfloatDiskSlow
        expr: histogram_quantile(0.99, rate(afloat_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One sync in a hundred on {{ $labels.instance }} takes over {{ $value | humanizeDuration }}."
          action: "`afloat host drain` moves its leaders elsewhere."
      - alert: AfloatDiskDamaged
        expr: increase(afloat_damage_found_total[1h]) > 0 or afloat_damaged > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has lost stored data."
          action: "The host repairs that by itself, and `afloat status` says if it cannot. Plan to replace the disk."
      - alert: AfloatApplyLagging
        expr: afloat_apply_lag_entries > 10000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} entries to apply."
          action: "Its state machines do not keep up. Take a profile from /debug/pprof/profile."

      # A rollout that needs its operator.
      - alert: AfloatMirrorFailed
        expr: afloat_mirror_stage{stage="failed"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The mirror on {{ $labels.instance }} has failed. The authority serves on."
          action: "`afloat status` gives the reason."
      - alert: AfloatWayBackDetached
        expr: afloat_mirror_attached == 0 and on (job, instance) afloat_store_info{mirror="flat"}
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The flat mirror on {{ $labels.instance }} is detached. After a crash, only the new program could take the host back without loss."
          action: "`afloat status` says whether it is paused, has failed or is catching up. Resume it, or look at its disk."
      - alert: AfloatRolloutHalted
        expr: max by (job) (afloat_rollout_halted) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A change to the fleet has stopped short."
          action: "`afloat status` says why. Mend that, and run the same command again."
      - alert: AfloatDriverSilent
        expr: max by (job) (afloat_rollout_active) > 0 and max by (job) (changes(afloat_rollout_beats_total[5m])) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The command that was changing the fleet has died."
          action: "Run it again: it goes on from where it was."
      - alert: AfloatLevelBlocked
        expr: sum by (job) (afloat_groups_raising) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups cannot raise their level."
          action: "`afloat status` names the hosts that they wait for. Repair or replace those."

      # A service that is built with the kit.
      - alert: AfloatMessagesWait
        expr: max by (job) (afloat_service_outbox_age_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A message between groups has waited for {{ $value | humanizeDuration }}."
          action: "Its receiver's group is down, overloaded, or below the sender's level. `afloat status` says which."
      - alert: AfloatTimersLate
        expr: max by (job) (afloat_service_timers_late_seconds) > 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A timer is {{ $value | humanizeDuration }} late."
          action: "See whether the hosts' clocks agree. The log of the group's leader says why it cannot run timers."
      - alert: AfloatConsumerLags
        expr: max by (job, feed, consumer) (afloat_service_consumer_lag_seconds) > 600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.consumer }} is {{ $value | humanizeDuration }} behind in {{ $labels.feed }}."
          action: "Start it or speed it up before the feed drops what it lacks. If it has stopped for good, call `Feed.Drop`."
      - alert: AfloatConsumerFellBehind
        expr: sum by (job, feed, consumer) (afloat_service_consumer_lost_events) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.feed }} has dropped {{ $value }} events that {{ $labels.consumer }} had not handled."
          action: "Load the consumer again from a cut, or call `Feed.Skip`. `Feed.Retain` keeps more."
      - alert: AfloatMigrationStalled
        expr: >
          sum by (job, name) (afloat_service_migrated_ratio) > 0 < 1
          and changes((sum by (job, name) (afloat_service_migrated_keys))[15m:1m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The migration {{ $labels.name }} has begun, and visits no more keys."
          action: "`afloat status` names the groups that have no leader, have stopped, or lack its level."
