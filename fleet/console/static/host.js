// The page of one host.
import {h} from './dom.js';
import {badge, bytes, card, count, duration, facts, figure, groupLink, heading, hostLink, level, prose, table, warning} from './parts.js';
import {rateCells, trafficRow} from './traffic.js';

export function hostHeading(id, fleet) {
  const tile = fleet.hosts.find(host => host.id === id);
  return heading(`Host ${id}`, tile && [badge(tile), tile.zone && h('span', {class: 'note'}, `zone ${tile.zone}`)]);
}

export function hostPage(host) {
  const r = host.replicas, behind = r.stale + r.unproven + r.stopped;
  return [
    h('div', {class: 'row four'},
      figure('release', 'Release', '', [host.release, host.build && h('small', {}, ` build ${host.build}`)], `Installed: ${host.installed?.join(', ') ?? 'not supervised'}`),
      figure('leads', 'Leads', '', [count(r.leading), h('small', {}, ` of ${count(r.total)} groups`)],
        r.draining ? 'Draining' : `${count(r.apply_lag)} entries wait to be applied`),
      figure('standing', 'Proven replicas', behind ? 'warn' : 'good', count(r.total - r.stale - r.unproven),
        `${r.unproven} unproven, ${r.stale} stale, ${r.stopped} stopped`),
      figure('commit', 'Commit p99 since its start', '', duration(host.commit_p99_ns),
        `p50 ${duration(host.commit_p50_ns)}; sync p99 ${duration(host.sync_p99_ns)}`)),
    trafficRow(host.traffic),
    h('div', {class: 'row'}, store(host), peers(host.peers ?? [], host.strangers ?? [])),
    replicas(host),
  ];
}

function store({id, storage: s, store: {folder, mount}, accepted, old_disk: old}) {
  const moving = s.total_bytes > 0 && ['copying', 'verifying', 'paused'].includes(s.stage);
  return card('Store', {id: 'store'}, facts(
    folder && ['Folder', mount ? `${folder}, on ${mount}` : folder],
    ['Accepted', accepted ? 'yes' : prose(old ? 'No. It is an old copy: see `afloat status`' : `No. If that is the real volume, run \`afloat host accept --host ${id}\``)],
    ['Authority', `${s.authority}, ${bytes(s.disk_bytes)}`],
    ['Mirror', s.mirror ? `${s.mirror}, ${bytes(s.mirror_bytes)}, ${s.stage}` : 'none'],
    moving && ['Copy', h('progress', {max: s.total_bytes, value: s.done_bytes}), ` ${bytes(s.bytes_per_second)}/s`],
    s.mirror && s.stage !== 'idle' && ['Dual-writing', s.mirror_attached ? 'yes: the mirror is attached' :
      `no: the mirror is detached, and lacks ${bytes(s.mirror_lag_bytes)} in ${count(s.dirty_groups)} groups`],
    s.mirror_detaches > 0 && ['Detached', `${count(s.mirror_detaches)} times since the start`],
    s.switches > 0 && ['Last switch', `held writes for ${duration(s.switch_hold_ns)}`],
    ['Budget', s.budget_bytes_per_second ? `${bytes(s.budget_bytes_per_second)}/s for bulk work` : 'not paced'],
    ['Free space', bytes(s.free_bytes)],
    ['Floor', `protocol level ${s.protocol_floor}`],
    (s.mismatch || s.error) && ['Trouble', warning(s.mismatch || s.error)]));
}

function peers(all, strangers) {
  const link = peer => peer.connected ? `Dialect ${peer.dialect}` : 'Not connected';
  const kinds = [...new Set(all.map(link))].sort();
  return card('Peers', {id: 'peers'}, facts(
    ...kinds.map(kind => [kind, all.filter(peer => link(peer) === kind).map(peer => [hostLink(peer.host), ' '])]),
    ...strangers.map(s => ['Stranger', warning(`id ${s.host} of another cluster, at ${s.address}; last refused at ${new Date(s.last_seen).toLocaleString()}`)]),
    ['Sent', bytes(all.reduce((sum, peer) => sum + peer.bytes_sent, 0))],
    ['Received', bytes(all.reduce((sum, peer) => sum + peer.bytes_received, 0))]));
}

function replicas({id, groups, traffic, replicas: {total}}) {
  const rows = (groups ?? []).map(g => [
    groupLink(g.group), g.leader === id ? h('b', {}, 'this host') : hostLink(g.leader), g.term, g.standing,
    ...rateCells(traffic, g.rates), count(g.commit), count(g.applied), level(g.level), warning(g.trouble),
  ]);
  return card('Replicas', {id: 'replicas'},
    table(['Group', 'Leader', 'Term', 'Standing', 'Writes/s', 'Reads/s', 'Committed', 'Applied', 'Level', ''], rows),
    total > rows.length && h('p', {class: 'note'}, `${count(total - rows.length)} more are not listed. Those in trouble come first, and then the busiest.`));
}
