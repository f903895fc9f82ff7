// Chooses the page by the address, and keeps it fresh while it is in view.
import {h, show} from './dom.js';
import {fleetPage} from './fleet.js';
import {groupHeading, groupPage} from './group.js';
import {hostHeading, hostPage} from './host.js';
import {directoryGroup, prose, sentence} from './parts.js';

const refreshMillis = 1000, patienceMillis = 12000;
const pages = {host: [hostHeading, hostPage], group: [groupHeading, groupPage]};
const $ = selector => document.querySelector(selector);

async function get(path) {
  const reply = await fetch(`console/data/${path}`, {signal: AbortSignal.timeout(patienceMillis)});
  const body = await reply.json();
  if (!reply.ok) throw new Error(body.error);
  return body;
}

async function draw() {
  const [, noun, id] = location.hash.match(/^#\/(host|group)\/(\d+)$/) ?? [];
  const [fleet, detail] = await Promise.all([get('fleet'), noun && get(`${noun}/${id}`).catch(error => error)]);
  if (!noun) return [fleet.cluster, fleetPage(fleet)];
  const [heading, page] = pages[noun];
  const body = detail instanceof Error ? [h('p', {id: 'error', class: 'card empty'}, prose(sentence(detail.message)))] : page(detail, fleet);
  return [fleet.cluster, [heading(Number(id), fleet), ...body]];
}

let turn = 0, timer, heard;

async function refresh() {
  clearTimeout(timer);
  const mine = ++turn;
  const outcome = await draw().catch(error => error);
  if (mine !== turn) return; // the address has changed meanwhile
  // The host that serves this page restarts in its turn. What it last said stays, marked as old.
  const lost = outcome instanceof Error;
  document.body.classList.toggle('lost', lost);
  if (lost) {
    $('#pulse').textContent = `No answer${heard ? ` since ${heard.toLocaleTimeString()}` : ''}: ${outcome.message}`;
  } else {
    const [cluster, page] = outcome;
    show($('main'), page);
    show($('#pulse'), [new Text('Live')]);
    show($('#cluster'), [new Text(cluster)]);
    document.title = `${cluster} · Afloat`;
    heard = new Date();
  }
  if (!document.hidden) timer = setTimeout(refresh, refreshMillis);
}

$('#jump').addEventListener('submit', event => {
  event.preventDefault();
  const words = event.target.to.value.trim().toLowerCase();
  const id = words.startsWith('d') ? directoryGroup : words.match(/\d+/)?.[0];
  if (id) location.hash = `#/${/^[gd]/.test(words) ? 'group' : 'host'}/${id}`;
  event.target.reset();
});
addEventListener('hashchange', () => refresh().then(() => scrollTo(0, 0)));
document.addEventListener('visibilitychange', () => document.hidden || refresh());
refresh();
