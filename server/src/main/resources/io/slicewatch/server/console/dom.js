// Builds elements and formats values. Strings always become text nodes, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat(2).filter((child) => child || child === 0));
  return element;
}

export const h = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const pill = (text, tone = '') => h('span', { class: `pill ${tone}` }, text);

export const card = (title, ...body) => h('section', { class: 'card' }, title && h('h2', {}, title), ...body);

export const notice = (text, tone = '') => h('p', { class: `notice ${tone}` }, text);

/** Keys and their values. bdi keeps right-to-left text from reordering what is around it. */
export const chips = (values = {}) =>
  Object.entries(values).map(([name, value]) => h('span', { class: 'chip' }, h('i', {}, name), h('bdi', {}, value)));

/** Each column is [heading, row => cell], with a true third member for numbers. */
export function table(columns, rows, rowAttributes = () => ({})) {
  const align = (column) => ({ class: column[2] ? 'number' : undefined });
  const line = (row) => h('tr', rowAttributes(row), columns.map((column) => h('td', align(column), column[1](row))));
  const head = h('tr', {}, columns.map((column) => h('th', align(column), column[0])));
  return h('div', { class: 'scroll' }, h('table', {}, h('thead', {}, head), h('tbody', {}, rows.map(line))));
}

export const meter = (value, max) => h('progress', { value, max: Math.max(1, max) });

export const count = (n) => (n === undefined ? '–' : Math.round(n).toLocaleString('en-US'));

export function bytes(n) {
  if (n === undefined) return '–';
  return n < 2 ** 30 ? `${Math.round(n / 2 ** 20)} MiB` : `${(n / 2 ** 30).toFixed(1)} GiB`;
}

export function duration(ms) {
  if (ms === undefined) return '–';
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${(ms / 1e3).toFixed(ms < 1e4 ? 2 : 1)} s`;
  return ms < 7200e3 ? `${(ms / 60e3).toFixed(1)} min` : `${(ms / 3600e3).toFixed(1)} h`;
}

export const clock = (time) => h('time', { datetime: time, title: time }, new Date(time).toISOString().slice(11, 23));

export const dateAndClock = (time) => [h('time', { class: 'muted' }, `${time.slice(0, 10)} `), clock(time)];

export const route = (page, query = {}) => `#/${page}?${new URLSearchParams(query)}`;

export function verdictPill(verdict) {
  if (verdict.withdraws) return pill('withdrawal', 'info');
  if (verdict.lost_events) return pill('mass loss', 'warn');
  return pill(verdict.suspect ? 'suspect' : verdict.verdict, verdict.verdict === 'violation' ? 'bad' : 'warn');
}
