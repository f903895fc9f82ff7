// A service that is built with the kit.
import {h} from './dom.js';
import {bytes, card, count, duration, figure, table} from './parts.js';
import {rate} from './traffic.js';

const second = 1e9, late = 60 * second;

export function serviceRows({service: s, groups}) {
  if (!s) return [];
  const migration = m => m.percent === 100 ? 'Ended' : groups.max_app_level < m.level ? `Waits for level ${m.level}` : [h('progress', {max: 100, value: m.percent}), ` ${m.percent}%`];
  return [
    h('div', {class: 'row four'},
      figure('commands', 'Commands a second', '', rate(s.commands_per_s), `${rate(s.refusals_per_s)} of them refused`),
      figure('outbox', 'Messages waiting', s.outbox.age_ns > late ? 'warn' : '', count(s.outbox.messages),
        s.outbox.age_ns > second ? `The oldest for ${duration(s.outbox.age_ns)}` : 'None for long'),
      figure('timers', 'Timers', s.timers_late_ns > late ? 'warn' : '', s.timers_late_ns > second ? `${duration(s.timers_late_ns)} late` : 'On time', 'The first that is due'),
      figure('databases', 'Databases', '', bytes(s.disk_bytes), 'On all hosts that are up')),
    s.consumers && card('Consumers', {id: 'consumers'}, table(['Consumer', 'Feed', 'Events behind', 'The oldest', 'Missed'],
      s.consumers.map(c => [c.consumer, c.feed, count(c.events), duration(c.age_ns), h('span', {class: c.lost ? 'bad' : ''}, count(c.lost))]))),
    s.migrations && card('Migrations', {id: 'migrations'}, table(['Migration', 'Progress', 'Keys visited'], s.migrations.map(m => [m.name, migration(m), count(m.keys)]))),
  ].filter(Boolean);
}
