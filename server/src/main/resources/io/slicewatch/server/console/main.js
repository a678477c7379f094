// Shows the page that the address names, and the cluster's pulse in the header.

import { showAlert } from './alert.js';
import { pollStatus, sleep, watchStatus } from './api.js';
import { duration, notice } from './dom.js';
import { showFeed } from './feed.js';
import { showHealth } from './health.js';
import { showInstances } from './instances.js';
import { showLookup } from './lookup.js';
import { changePlace } from './places.js';
import { showRule, showRules } from './rules.js';

const PAGES = new Map([
  ['alerts', showFeed],
  ['alert', showAlert],
  ['rules', showRules],
  ['rule', showRule],
  ['instances', showInstances],
  ['lookup', showLookup],
  ['cluster', showHealth],
]);

let leaving = new AbortController();

async function navigate(change) {
  leaving.abort();
  leaving = new AbortController();
  const [, named, query] = location.hash.match(/^#\/(\w*)\??(.*)$/) ?? [];
  const name = PAGES.has(named) ? named : 'alerts';
  const { signal } = leaving;
  const page = document.createElement('div');
  changePlace(change, page, signal);
  document.querySelector('main').replaceChildren(page);
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash.startsWith(`#/${name}`) ? 'page' : null;
  }
  const problem = notice('', 'bad');
  // A retry draws out of sight, so the error and what was typed stay until one succeeds.
  for (let draft = page; !signal.aborted; draft = document.createElement('div')) {
    const failing = new AbortController();
    try {
      await PAGES.get(name)(draft, new URLSearchParams(query), AbortSignal.any([signal, failing.signal]));
      if (draft !== page) page.replaceWith(draft);
      return;
    } catch (error) {
      if (draft !== page) failing.abort();
      page.append(Object.assign(problem, { textContent: error.message }));
      // A rule that is not in force may be applied later.
      if (!error.passing && !error.isNotFound) return;
      await sleep(2000);
    }
  }
}

function pulse(text, tone) {
  Object.assign(document.querySelector('#pulse'), { textContent: text, className: `pill ${tone}` });
}

const stale = document.querySelector('#stale');

watchStatus((status) => {
  stale.hidden = true;
  if (!status.ready) pulse('Not ready', 'bad');
  else if (status.blind_rules.length) pulse(`Blind rules (${status.blind_rules.length})`, 'bad');
  else if (status.waits.length) pulse(`Waiting (${status.waits.length})`, 'warn');
  else if (status.nodes.some((node) => !node.up)) pulse('A node is down', 'warn');
  else if (status.partial.length) pulse('Partly unknown', 'warn');
  else if (status.warnings.length) pulse(`Warnings (${status.warnings.length})`, 'warn');
  else pulse(status.lag_ms === undefined ? 'Healthy' : `Healthy, ${duration(status.lag_ms)} behind`, 'good');
});
pollStatus(() => {
  pulse('This node is not answering', 'bad');
  stale.hidden = false;
});
addEventListener('hashchange', navigate);
navigate();
