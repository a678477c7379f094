// Calls the node that served the page, and asks for a token if it wants one.

let signingIn;

function signIn() {
  signingIn ??= new Promise((resolve) => {
    const dialog = document.querySelector('#sign-in');
    const input = dialog.querySelector('input');
    dialog.oncancel = (event) => event.preventDefault();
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

async function request(path, query) {
  for (;;) {
    const token = sessionStorage.getItem('token');
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch(`${path}?${new URLSearchParams(query)}`, { headers });
    if (response.ok) return response;
    if (response.status !== 401 && !(token && response.status === 403)) throw new Error((await response.json()).error);
    if (token === sessionStorage.getItem('token')) await signIn();
  }
}

export const get = async (path, query = {}) => (await request(path, query)).json();

/** A page of verdicts. Each gets the cursor from which it can be found again. */
export async function verdicts(query) {
  const response = await request('/v1/verdicts', query);
  const lines = (await response.text()).split('\n').filter(Boolean);
  return {
    found: lines.map((line) => ({ ...JSON.parse(line), cursor: query.from })),
    next: Number(response.headers.get('Slicewatch-Next')),
    end: Number(response.headers.get('Slicewatch-End')),
  };
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const watchers = new Set();
let latest;

/** Calls back with the cluster's status every two seconds, until the signal aborts. */
export function watchStatus(watcher, signal) {
  watchers.add(watcher);
  signal?.addEventListener('abort', () => watchers.delete(watcher));
  if (latest) watcher(latest);
}

export async function pollStatus(onFailure) {
  for (; ; await sleep(2000)) {
    if (document.hidden) continue;
    try {
      const status = { ...(await get('/v1/status')), readAt: performance.now() };
      status.rate = latest && Math.max(0, ((status.accepted - latest.accepted) * 1000) / (status.readAt - latest.readAt));
      latest = status;
      watchers.forEach((watcher) => watcher(status));
    } catch (error) {
      onFailure(error);
    }
  }
}
