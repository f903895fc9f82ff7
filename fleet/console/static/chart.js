// The latency chart. Its scale is logarithmic, so that a stall shows without flattening all else.
import {h, svg} from './dom.js';
import {duration} from './parts.js';

const series = [['commit_p50_ns', 'commit p50'], ['commit_p99_ns', 'commit p99'], ['sync_p99_ns', 'sync p99']];
const width = 640, height = 190, left = 48, right = 8, top = 8, bottom = 22;

export function chart(samples) {
  const values = samples.flatMap(s => series.map(([key]) => s[key])).filter(Boolean);
  const last = samples.at(-1);
  const legend = h('ul', {class: 'legend'}, series.map(([key, name]) =>
    h('li', {}, h('i', {class: `swatch ${key}`}), name, h('b', {id: key}, duration(last[key])))));
  if (values.length === 0) return [legend, h('p', {class: 'empty'}, last.measured ? 'No writes have been seen lately.' : 'Measuring.')];

  const low = Math.floor(Math.log10(Math.min(...values)));
  const high = Math.max(low + 1, Math.ceil(Math.log10(Math.max(...values))));
  const seconds = Math.min(120, 20 * Math.max(1, Math.ceil((last.at_ms - samples[0].at_ms) / 20000)));
  const x = ago => (width - right - (width - left - right) * ago / seconds).toFixed(1);
  const y = ns => (top + (height - top - bottom) * (high - Math.log10(ns)) / (high - low)).toFixed(1);

  const decades = Array.from({length: high - low + 1}, (_, i) => 10 ** (low + i)).map(ns => [
    svg('line', {x1: left, x2: width - right, y1: y(ns), y2: y(ns)}),
    svg('text', {x: left - 8, y: y(ns), dy: 4, 'text-anchor': 'end'}, duration(ns)),
  ]);
  const times = [[seconds, 'start'], [seconds / 2, 'middle'], [0, 'end']].map(([ago, anchor]) =>
    svg('text', {x: x(ago), y: height - 4, 'text-anchor': anchor}, ago ? `${ago} s ago` : 'now'));
  // A line breaks where nothing was measured. "h0" leaves a dot for a sample that stands alone.
  const lines = series.map(([key]) => svg('path', {
    class: key,
    d: samples.map((s, i) => s[key] ? `${samples[i - 1]?.[key] ? 'L' : 'M'}${x((last.at_ms - s.at_ms) / 1000)} ${y(s[key])}h0` : '').join(''),
  }));
  return [legend, svg('svg', {class: 'chart', viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'Latency over time'},
    decades, times, lines.reverse())];
}
