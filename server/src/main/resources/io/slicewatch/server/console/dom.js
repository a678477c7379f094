// Builds elements and formats values. Strings always become text nodes, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element[`on${name}`] = value;
    else if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat(2).filter((child) => child || child === 0));
  return element;
}

export const h = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

const keyOf = (node) => node.dataset?.key ?? node.nodeName;

/**
 * Gives an element these children, but keeps the nodes that are there already, and with them the
 * focus, the selection and the scrolling. Siblings are paired by `data-key`, or else by tag, in order.
 */
export function update(parent, ...children) {
  const unpaired = Map.groupBy(parent.childNodes, keyOf);
  const wanted = [...h('div', {}, ...children).childNodes].map((fresh) => {
    const old = unpaired.get(keyOf(fresh))?.shift();
    return old ? assimilate(old, fresh) : fresh;
  });
  unpaired.forEach((nodes) => nodes.forEach((node) => node.remove()));
  let next = parent.firstChild;
  for (const node of wanted) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function assimilate(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return old;
  }
  old.getAttributeNames().filter((name) => !fresh.hasAttribute(name)).forEach((name) => old.removeAttribute(name));
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  update(old, [...fresh.childNodes]);
  return old;
}

export const pill = (text, tone = '') => h('span', { class: `pill ${tone}` }, text);

export const card = (title, ...body) => h('section', { class: 'card', 'data-key': title }, title && h('h2', {}, title), ...body);

export const notice = (text, tone = '') => h('p', { class: `notice ${tone}` }, text);

/** Keys and their values. bdi keeps right-to-left text from reordering what is around it. */
export const chips = (values = {}) =>
  Object.entries(values).map(([name, value]) => h('span', { class: 'chip' }, h('i', {}, name), h('bdi', {}, value)));

/** Each column is [heading, row => cell], with a true third member for numbers. */
export function table(columns, rows, rowAttributes = () => ({})) {
  const align = (column) => ({ class: column[2] ? 'number' : undefined });
  const line = (row) => h('tr', rowAttributes(row), columns.map((column) => h('td', { ...align(column), 'data-label': column[0] }, h('div', {}, column[1](row)))));
  const head = h('tr', {}, columns.map((column) => h('th', align(column), column[0])));
  return h('div', { class: 'scroll' }, h('table', {}, h('thead', {}, head), h('tbody', {}, rows.map(line))));
}

/** Fills a list of choices. The chosen one stays on offer, even if it is no longer among the names. */
export function offer(select, blank, names, chosen) {
  const values = [...new Set(['', ...names, chosen])];
  if (select.length && values.join() === [...select.options].map((option) => option.value).join()) return;
  select.replaceChildren(...values.map((value) => new Option(value || blank, value)));
  select.value = chosen;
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

export function dateAndClock(time) {
  const [date, clock] = new Date(time).toISOString().slice(0, -1).split('T');
  return h('time', { datetime: time, title: time }, h('span', { class: 'muted' }, `${date} `), clock);
}

export const route = (page, query = {}) => `#/${page}?${new URLSearchParams(query)}`;

export function verdictPill(verdict, isWithdrawn = false) {
  if (isWithdrawn) return pill('withdrawn violation');
  if (verdict.withdraws) return pill('withdrawal', 'info');
  if (verdict.verdict === 'resolution' || verdict.acknowledges) return pill(verdict.verdict, 'info');
  if (verdict.lost_events) return pill('mass loss', 'warn');
  return pill(verdict.suspect ? 'suspect' : verdict.verdict, verdict.verdict === 'violation' ? 'bad' : 'warn');
}
