// The front page.
import {h} from './dom.js';
import {chart} from './chart.js';
import {card, count, doing, facts, figure, hostLink, plural, prose, sentence} from './parts.js';
import {serviceRows} from './service.js';
import {hottest, trafficRow} from './traffic.js';

const stages = ['new', 'copying', 'halfway', 'restarting', 'old', 'trouble', 'down'];
const stageNames = {copying: 'migrating', restarting: 'restarting', trouble: 'in trouble', down: 'down'};
// Beyond this many hosts, a tile has room only for its number.
const roomyHosts = 60;

export const fleetPage = fleet => [
  h('div', {class: 'row four'}, progress(fleet), wayBack(fleet), health(fleet), levels(fleet)),
  card('Hosts', {id: 'hosts'}, tally(fleet.hosts), grid(fleet)),
  traffic(fleet),
  ...serviceRows(fleet),
  h('div', {class: 'row wide-left'}, card('Latency', {id: 'latency'}, chart(fleet.latency)), next(fleet)),
  hottest(fleet.traffic),
];

function traffic({traffic, hosts}) {
  const unknown = traffic.unknown_hosts?.length ?? 0;
  return trafficRow(unknown < hosts.length ? traffic : null, unknown);
}

function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) groups.get(keyOf(item))?.push(item) ?? groups.set(keyOf(item), [item]);
  return groups;
}

function progress({rollout, hosts, progress}) {
  if (!rollout?.goal) {
    return figure('progress', 'Rollout', '', 'None', progress.map(t => `${plural(t.hosts, 'host')} on ${t.release} and ${t.backend}`).join('; '));
  }
  const arrived = hosts.filter(host => host.arrived).length;
  const wave = rollout.wave && (rollout.held || rollout.halted) ? `, wave ${rollout.wave} of ${rollout.waves}` : '';
  const state = rollout.paused ? ', paused' : rollout.halted ? ', halted' : '';
  return figure('progress', 'Rollout', state && 'warn', [count(arrived), h('small', {}, ` of ${plural(hosts.length, 'host')}`)],
    `${sentence(rollout.action)} to ${rollout.goal.release} on ${rollout.goal.backend}${wave}${state}`);
}

function wayBack({way_back: {state, needs}, commit}) {
  const tone = {open: 'good', unknown: 'warn', narrowed: 'warn', blocked: 'bad'}[state];
  if (tone) return figure('way-back', 'Way back', tone, sentence(state), needs ? sentence(needs[0]) : 'Until you commit, every host can return');
  return figure('way-back', 'Way back', '', 'Closed',
    commit ? `Committed to ${commit.goal.release} on ${commit.goal.backend}` : 'A level has been raised');
}

function health({groups}) {
  const tone = groups.leaderless ? 'bad' : groups.under_replicated || groups.degraded ? 'warn' : 'good';
  return figure('health', 'Groups with a leader', tone, [count(groups.total - groups.leaderless), h('small', {}, ` of ${count(groups.total)}`)],
    groups.under_replicated ? `${count(groups.under_replicated)} with too few replicas up` :
    groups.degraded ? `${count(groups.degraded)} with a voter down or behind` : groups.leaderless ? 'The others take no requests' : 'Every voter keeps up');
}

function levels({groups: g, way_back}) {
  const range = (low, high) => low === high ? `${low}` : `${low}–${high}`;
  return figure('levels', 'Level', g.level_blockers ? 'warn' : '',
    [range(g.min_protocol_level, g.max_protocol_level), h('small', {}, ' protocol '), range(g.min_app_level, g.max_app_level), h('small', {}, ' application')],
    g.raising ? `${plural(g.raising, 'group')} being raised` : way_back.state !== 'closed' ? 'New features wait for a commit' : 'No raise is under way');
}

function tally(hosts) {
  const sorted = [...hosts].sort((a, b) => stages.indexOf(a.stage) - stages.indexOf(b.stage));
  const kinds = [...groupBy(sorted, host => stageNames[host.stage] ?? host.runs)];
  return [
    h('ul', {class: 'legend'}, kinds.map(([name, all]) => h('li', {}, h('i', {class: `swatch ${all[0].stage}`}), name, h('b', {}, count(all.length))))),
    h('div', {class: 'bar'}, kinds.map(([, all]) => h('i', {class: all[0].stage, style: `flex-grow: ${all.length}`}))),
  ];
}

function grid({hosts, rollout}) {
  const roomy = hosts.length <= roomyHosts;
  const wave = new Set(rollout?.held ? rollout.hosts : []);
  const queued = host => wave.has(host.id) && !host.arrived && !host.doing;
  const tile = host => h('a', {
    class: `tile ${host.stage}${queued(host) ? ' queued' : ''}`,
    href: `#/host/${host.id}`,
    title: [`host ${host.id}`, host.runs, doing(host), queued(host) && 'waits for its turn in this wave'].filter(Boolean).join(', '),
    style: host.percent && `--done: ${host.percent}%`,
  }, roomy ? [h('b', {}, `host ${host.id}`), h('span', {}, doing(host) ?? host.runs)] : host.id);
  const zones = [...groupBy(hosts, host => host.zone)].sort(([a], [b]) => a.localeCompare(b, 'en', {numeric: true}));
  return h('div', {class: `zones ${roomy ? 'roomy' : 'dense'}`}, zones.map(([zone, all]) => h('div', {class: 'zone'},
    h('h3', {}, zone ? `zone ${zone}` : 'no zone', h('small', {}, `${all.filter(host => host.runs).length} of ${all.length} up`)),
    h('div', {class: 'tiles'}, all.map(tile)))));
}

function next({next, obstacles, notices, unknown, elections, directory_leader}) {
  const causes = Object.entries(elections).filter(([, n]) => n).map(([cause, n]) => `${count(n)} ${cause.replace('_', ' ')}`);
  return card('Next', {id: 'next'},
    h('p', {class: 'advice'}, prose(sentence(next))),
    h('h2', {}, 'In the way'),
    obstacles.length
      ? h('ul', {id: 'obstacles'}, obstacles.map(text => h('li', {}, prose(sentence(text)))))
      : h('p', {class: 'good'}, 'Nothing'),
    unknown?.length > 0 && [h('h2', {}, 'Not known'), h('ul', {id: 'unknown'}, unknown.map(text => h('li', {}, prose(sentence(text)))))],
    notices?.length > 0 && [h('h2', {}, 'To look into'), h('ul', {id: 'notices'}, notices.map(text => h('li', {}, prose(sentence(text)))))],
    facts(['Elections', causes.join(', ') || 'none'], ['Directory’s leader', hostLink(directory_leader)]));
}
