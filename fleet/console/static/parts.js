// What every page is made of.
import {h} from './dom.js';

export const directoryGroup = 1000000;

export const count = n => n.toLocaleString('en');

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;

export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);

function scaled(n, step, units) {
  let i = 0;
  for (; n >= 999.5 && i < units.length - 1; i++) n /= step;
  return `${Number(n.toPrecision(n < 10 ? 2 : 3))} ${units[i]}`;
}

export const bytes = n => scaled(n, 1024, ['B', 'KiB', 'MiB', 'GiB', 'TiB']);

export const duration = ns => ns ? scaled(ns, 1000, ['ns', 'µs', 'ms', 's']) : '–';

export const level = l => `${l.protocol} / ${l.app}`;

export const hostLink = id => id ? h('a', {href: `#/host/${id}`}, id) : 'none';

export const groupLink = id => h('a', {href: `#/group/${id}`}, id === directoryGroup ? 'directory' : id);

// prose sets `commands` as code, and makes links of the numbers in "hosts 1, 2" and "group 7".
export function prose(text) {
  return text.split(/(`[^`]+`|\b(?:host|group)s? \d+(?:, \d+)*\b(?![.:]\d))/i).map((piece, i) => {
    if (i % 2 === 0) return piece;
    if (piece[0] === '`') return h('code', {}, piece.slice(1, -1));
    const link = /^host/i.test(piece) ? hostLink : groupLink;
    return piece.split(/(\d+)/).map((part, j) => j % 2 ? link(Number(part)) : part);
  });
}

export const card = (title, attributes, ...body) =>
  h('section', {...attributes, class: `card ${attributes.class ?? ''}`}, h('h2', {}, title), body);

export const figure = (id, title, tone, value, ...note) =>
  card(title, {id}, h('p', {class: `figure ${tone}`}, value), h('p', {class: 'note'}, note));

export const facts = (...pairs) =>
  h('dl', {}, pairs.filter(Boolean).map(([name, ...value]) => [h('dt', {}, name), h('dd', {}, value)]));

export const table = (heads, rows) => h('div', {class: 'scroll'}, h('table', {},
  h('thead', {}, h('tr', {}, heads.map(head => h('th', {}, head)))),
  h('tbody', {}, rows.map(row => h('tr', {}, row.map(cell => h('td', {}, cell)))))));

export const warning = text => text && h('span', {class: 'bad'}, text);

export const doing = host => host.percent ? `${host.doing} ${host.percent}%` : host.doing;

export const badge = host => h('span', {class: `badge ${host.stage}`}, [host.runs, doing(host)].filter(Boolean).join(', '));

export const heading = (title, ...rest) =>
  h('div', {class: 'heading'}, h('a', {href: '#/'}, 'Fleet'), h('span', {class: 'note'}, '/'), h('h1', {}, title), rest);
