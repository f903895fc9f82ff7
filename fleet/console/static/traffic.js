// What clients ask of the fleet, or of one host.
import {h} from './dom.js';
import {card, count, figure, groupLink, hostLink, plural, table} from './parts.js';

// A low rate has a decimal, so that a single error does not show as none.
export const rate = n => n > 0 && n < 10 ? n.toFixed(1) : count(Math.round(n));

// rateCells takes the rates of a replica, which are left out while it is idle.
export const rateCells = (measured, rates) => measured ? [rate(rates?.writes_per_s ?? 0), rate(rates?.reads_per_s ?? 0)] : ['?', '?'];

// trafficRow is given no traffic if that is unknown. leftOut counts the hosts that are missing from a sum.
export function trafficRow(traffic, leftOut) {
  const one = (id, title, value, note, tone = '') =>
    !traffic ? figure(id, title, '', 'Unknown', 'This build does not measure it') :
    value === null ? figure(id, title, '', 'Unknown', 'The application does not count them') :
    figure(id, title, tone, id === 'connections' ? count(value) : rate(value), leftOut ? `Unknown on ${plural(leftOut, 'more host')}` : note);
  return h('div', {class: 'row four'},
    one('writes', 'Writes a second', traffic?.writes_per_s, 'Entries that leaders have appended'),
    one('reads', 'Reads a second', traffic?.reads_per_s, 'Queries of state machines'),
    one('errors', 'Errors a second', traffic?.errors_per_s, 'Attempts that failed or were refused', traffic?.errors_per_s ? 'warn' : ''),
    one('connections', 'Connections', traffic?.connections, 'Open now'));
}

export function hottest({hottest, writes_per_s, reads_per_s, unknown_hosts}) {
  const share = ({rates}) => h('progress', {max: writes_per_s + reads_per_s, value: rates.writes_per_s + rates.reads_per_s});
  return card('Hottest groups', {id: 'hottest'}, hottest?.length
    ? table(['Group', 'Leader', 'Writes/s', 'Reads/s', 'Share of the fleet'], hottest.map(g => [groupLink(g.group), hostLink(g.leader), ...rateCells(true, g.rates), share(g)]))
    : h('p', {class: 'note'}, unknown_hosts ? 'None is known to be busy.' : 'Every group is idle.'));
}
