// Marks what a status leaves out because part of the cluster did not answer.

import { count, notice } from './dom.js';

const LEFT_OUT = {
  rules: 'This node is not ready, so it may not know all the rules, nodes and shards.',
  lanes: 'Not every lane has answered, so sources, their events and blind rules may be missing here.',
  shards: 'Not every range of keys has a shard that answered, so instances, matches, lag and hot keys are only those of the others.',
};

export const isPartial = (status, part) => status.partial.includes(part);

export const partialNotices = (status) => status.partial.map((part) => notice(LEFT_OUT[part], 'warn'));

/** Formats a total that may lack some of its parts. */
export function total(value, lacksParts, format = count) {
  if (!lacksParts) return format(value);
  return value ? `at least ${format(value)}` : 'not known';
}
