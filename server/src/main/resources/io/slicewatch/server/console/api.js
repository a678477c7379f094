// Calls the node that served the page, and asks for a token if it wants one.

let signingIn;

function signIn(problem) {
  signingIn ??= new Promise((resolve) => {
    const dialog = document.querySelector('#sign-in');
    Object.assign(dialog.querySelector('[role=alert]'), { textContent: problem ?? '', hidden: !problem });
    const input = dialog.querySelector('input');
    // A browser lets a second Escape close the dialog whatever the page says.
    dialog.onclose = () => signingIn && !dialog.open && dialog.showModal();
    dialog.querySelector('form').onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem('token', input.value.trim().replace(/^token=/, '').replace(/[^!-~].*/, ''));
      input.value = '';
      dialog.close();
      signingIn = undefined;
      resolve();
    };
    dialog.showModal();
  });
  return signingIn;
}

/** A node that hangs keeps its connections open, so only a time limit shows it. */
const PATIENCE_MS = 4000;

function notAnswering() {
  throw Object.assign(new Error('This node is not answering'), { passing: true });
}

async function request(path, query, patienceMs = 3 * PATIENCE_MS) {
  for (;;) {
    const token = sessionStorage.getItem('token');
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const signal = AbortSignal.timeout(patienceMs);
    const response = await fetch(`${path}?${new URLSearchParams(query)}`, { headers, signal }).catch(notAnswering);
    if (response.ok) return response;
    const { error } = await response.json().catch(() => ({ error: `The answer was HTTP ${response.status}` }));
    if (response.status !== 401 && !(token && response.status === 403)) {
      throw Object.assign(new Error(error), { passing: response.status === 429 || response.status >= 500, isNotFound: response.status === 404 });
    }
    if (token === sessionStorage.getItem('token')) await signIn(token && error);
  }
}

export const get = async (path, query = {}, patienceMs) => (await request(path, query, patienceMs)).json().catch(notAnswering);

/** A page of verdicts, oldest first. */
export async function verdicts(query) {
  const response = await request('/v1/verdicts', query);
  const lines = (await response.text().catch(notAnswering)).split('\n').filter(Boolean);
  return {
    found: lines.map((line) => JSON.parse(line)),
    next: Number(response.headers.get('Slicewatch-Next')),
    end: Number(response.headers.get('Slicewatch-End')),
  };
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const watchers = new Set();
let latest;

/** Calls back with the cluster's status every two seconds, until the signal aborts. */
export function watchStatus(watcher, signal) {
  if (signal?.aborted) return;
  watchers.add(watcher);
  signal?.addEventListener('abort', () => watchers.delete(watcher));
  if (latest) watcher(latest);
}

/** A total leaves out the lanes that did not answer, so only two whole ones give a rate. */
function rateBetween(earlier, later) {
  const isWhole = (status) => status.lanes.length > 0 && status.lanes.every((lane) => lane.accepted !== undefined);
  if (!isWhole(earlier) || !isWhole(later)) return undefined;
  return Math.max(0, ((later.accepted - earlier.accepted) * 1000) / (later.readAt - earlier.readAt));
}

export async function pollStatus(onFailure) {
  for (; ; await sleep(2000)) {
    if (document.hidden) continue;
    try {
      const askedAt = performance.now();
      const status = { ...(await get('/v1/status', {}, PATIENCE_MS)), askedAt, readAt: performance.now() };
      status.rate = latest && rateBetween(latest, status);
      latest = status;
      watchers.forEach((watcher) => watcher(status));
    } catch (error) {
      onFailure(error);
    }
  }
}
