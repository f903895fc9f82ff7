// The page of one group.
import {h} from './dom.js';
import {badge, card, count, directoryGroup, figure, heading, hostLink, level, prose, table, warning} from './parts.js';
import {rateCells} from './traffic.js';

export const groupHeading = id => heading(id === directoryGroup ? 'The directory' : `Group ${id}`);

export function groupPage({best, views}, fleet) {
  if (!best) return [h('p', {class: 'card empty'}, 'None of its hosts answers for it.')];
  const led = views[best.leader]?.leader === best.leader;
  const voters = best.members.filter(m => m.role !== 'learner');
  const sound = voters.filter(m => views[m.host] && (!led || m.healthy)).length;
  const raising = level(best.pending) !== level(best.level);
  return [
    h('div', {class: 'row four'},
      figure('leader', 'Leader', led ? '' : 'bad', led ? ['Host ', hostLink(best.leader)] : 'None', `Term ${best.term}`),
      figure('voters', led ? 'Voters that keep up' : 'Voters that answer', sound === voters.length ? 'good' : sound > voters.length / 2 ? 'warn' : 'bad',
        [sound, h('small', {}, ` of ${voters.length}`)], `A write needs ${Math.floor(voters.length / 2) + 1}`),
      figure('committed', 'Committed', '', count(best.commit), best.snapshot ? `Snapshot at ${count(best.snapshot)}` : 'No snapshot yet'),
      figure('level', 'Level', raising ? 'warn' : '', [best.level.protocol, h('small', {}, ' protocol '), best.level.app, h('small', {}, ` ${best.kind}`)],
        raising ? prose(`Rising to ${level(best.pending)}${best.blockers ? `; waits for hosts ${best.blockers.join(', ')}` : ''}`) : 'No raise is under way')),
    card('Members', {id: 'members'},
      table(['Host', 'Zone', 'Runs', 'Role', 'Standing', 'Term', 'Log', 'Applied', 'Writes/s', 'Reads/s', ''],
        best.members.map(m => member(m, best, views[m.host], fleet.hosts.find(host => host.id === m.host))))),
  ];
}

function member(m, best, view, tile) {
  const role = view?.leader !== m.host ? m.role : view.term < best.term ? 'former leader' : h('b', {}, 'leader');
  const known = [hostLink(m.host), tile?.zone, tile && badge(tile), role];
  if (!view) return [...known, '', '', '', '', '', '', warning('does not answer')];
  const trouble = m.parked ? 'its release cannot read what comes next' : m.standing && !m.healthy ? 'behind' : view.stopped;
  return [...known, view.standing, view.term, view.last < view.first ? 'empty' : `${count(view.first)} to ${count(view.last)}`,
    count(view.applied), ...rateCells(tile?.measured, view.rates), warning(trouble)];
}
