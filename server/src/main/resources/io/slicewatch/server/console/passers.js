// An alert that passes a storm is stored before the rest of it, and so may lie far below the verdicts that were stored last.
// A page therefore gives its last places to the latest by time of all others.

const PLACES = 50;

/** Times have from 0 to 9 decimals. */
const timeOf = (row) => row.verdict.time.replace('Z', '');

const isLater = (row, other) => timeOf(row) > timeOf(other);

/** Of two at one time the one stored last comes first, so a violation never has a place without its withdrawal. */
const byTime = (a, b) => isLater(b, a) - isLater(a, b) || b.cursor - a.cursor;

export class Passers {
  found = [];

  /** The stretch of the log that is being searched, and the cursor up to which the search will then have come. */
  range;
  reached = 0;

  constructor(search) {
    this.search = search;
  }

  /** Those that get the last places, given the rows that were stored last. */
  latest(page) {
    const placed = new Set(page.slice(0, -PLACES).map((row) => row.verdict.id));
    const others = [...page.slice(-PLACES), ...this.found];
    return others.filter(({ verdict }) => !placed.has(verdict.id) && placed.add(verdict.id)).sort(byTime).slice(0, PLACES);
  }

  /** A full page of the rows that were stored last, as it is shown. */
  among(page) {
    const latest = this.latest(page);
    const rows = page.filter((row, index) => index < page.length - PLACES || latest.includes(row));
    for (const passer of latest.filter((row) => !page.includes(row))) {
      rows.splice(rows.findLastIndex((row) => !isLater(passer, row)) + 1, 0, passer);
    }
    return rows;
  }

  /** Searches one step of what lies below a full page and has not been searched, and tells whether it found any. */
  async step(page) {
    const bottom = page.at(-1).cursor;
    if (!this.range) {
      if (bottom <= this.reached) return false;
      this.range = { after: this.reached, before: bottom + 1 };
      this.reached = bottom;
    }
    const { found, before } = await this.search({ ...this.range, later_than: this.latest(page).at(-1).verdict.time });
    this.range = before && { ...this.range, before };
    this.found.push(...found);
    this.found = this.latest(page);
    return found.length > 0;
  }
}
