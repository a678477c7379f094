// Going back to a page restores how far down it was, and puts the focus on the link by which it was left.

const REMEMBERED = 50;

const left = [];

export let isGoingBack = false;

/** Call it with the new, empty page, before the old one goes. */
export function changePlace({ oldURL, newURL } = {}, page, signal) {
  isGoingBack = Boolean(oldURL) && left.at(-1)?.url === newURL;
  if (!oldURL) return;
  if (!isGoingBack) {
    left.push({ url: oldURL, link: new URL(newURL).hash, scrollY });
    left.splice(0, left.length - REMEMBERED);
    return;
  }
  const place = left.pop();
  const filling = new MutationObserver(() => {
    const link = [...page.querySelectorAll('a')].find((each) => each.hash === place.link);
    if (!link) return;
    filling.disconnect();
    if (page.contains(document.activeElement)) return;
    scrollTo(0, place.scrollY);
    link.focus();
  });
  filling.observe(page, { childList: true, subtree: true });
  signal.addEventListener('abort', () => filling.disconnect());
}
