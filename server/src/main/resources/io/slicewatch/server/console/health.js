// The cluster: what it waits for, and its nodes, lanes, shards and hot keys.

import { watchStatus } from './api.js';
import { bytes, card, chips, count, duration, h, meter, pill, route, table, update } from './dom.js';
import { isPartial, partialNotices, total } from './partial.js';

const SHOWN = 200;

function nodeState(node, leader) {
  if (!node.up) return pill('not answering', 'bad');
  return [pill(node.draining ? 'draining' : 'up', node.draining ? 'warn' : 'good'), node.voter && pill(node.id === leader ? 'leader' : 'voter')];
}

const nodeColumns = (leader) => [
  ['Node', (node) => node.id],
  ['Address', (node) => node.endpoint],
  ['State', (node) => nodeState(node, leader)],
  ['Memory', (node) => [meter(node.resident_bytes ?? 0, node.memory_limit_bytes), bytes(node.resident_bytes)]],
  ['Disk', (node) => bytes(node.disk_used_bytes), true],
  ['Shards', (node) => node.shards, true],
  ['Instances', (node) => count(node.up ? node.instances : undefined), true],
  ['Connections', (node) => count(node.connections), true],
];

const laneState = (lane) => (lane.problem ? pill(lane.problem.replace(/^is /, ''), 'bad') : pill('accepting', 'good'));

const isSilent = (shard) => ['not answering', 'busy'].includes(shard.phase);

function shardState(shard) {
  if (isSilent(shard)) return pill(shard.phase, 'bad');
  return pill(shard.phase, shard.live && shard.phase === 'running' ? 'good' : 'info');
}

const LANES = [
  ['Lane', (lane) => lane.id],
  ['Nodes', (lane) => lane.nodes.join(', ')],
  ['State', laneState],
  ['Sources', (lane) => count(lane.sources), true],
  ['Accepted', (lane) => count(lane.accepted), true],
  ['Lag', (lane) => duration(lane.lag_ms), true],
];

const SHARDS = [
  ['From position', (shard) => h('code', {}, shard.first.slice(0, 10))],
  ['Node', (shard) => shard.node],
  ['State', shardState],
  ['Instances', (shard) => count(isSilent(shard) ? undefined : shard.instances), true],
  ['Lag', (shard) => duration(shard.lag_ms), true],
];

const HOT_KEYS = [
  ['Key', (hot) => chips({ [hot.parameter]: hot.key })],
  ['Events a second', (hot) => count(hot.events_per_second), true],
];

const BLIND_RULES = [
  ['Rule', (blind) => h('a', { href: route('alerts', { rule: blind.rule, verdict: 'suspect' }) }, blind.rule)],
  ['Blind until', (blind) => h('bdi', {}, blind.until)],
  ['Silent for', (blind) => duration(blind.silent_ms), true],
];

const tile = (label, value) => h('div', { class: 'card tile' }, h('span', { class: 'muted' }, label), h('b', {}, value));

function wait({ reason, rules = [], command }) {
  return h('div', { class: 'notice warn' },
    h('bdi', {}, reason), rules.length > 0 && h('div', {}, `It holds up ${rules.join(', ')}.`),
    command && h('div', {}, 'If that will not change: ', h('code', {}, command)));
}

function listed(title, columns, rows) {
  return card(title, table(columns, rows.slice(0, SHOWN)), rows.length > SHOWN && h('footer', {}, `${SHOWN} of ${count(rows.length)}`));
}

export function showHealth(page, query, signal) {
  watchStatus((status) => update(page, h('div', {},
    h('div', { class: 'bar' }, h('h1', {}, 'Cluster'), h('code', { class: 'muted' }, status.cluster)),
    status.partial.length > 0 && card('Part of the cluster is left out', partialNotices(status)),
    h('div', { class: 'tiles' },
      tile('Events a second', count(status.rate)),
      tile('Live instances', total(status.instances, isPartial(status, 'shards'))),
      tile('Sources', total(status.open_sources, isPartial(status, 'lanes'))),
      tile('Lag', total(status.lag_ms, isPartial(status, 'shards'), duration)),
      tile('Nodes answering', status.nodes.length ? `${status.nodes.filter((node) => node.up).length} of ${status.nodes.length}` : 'not known')),
    status.blind_rules.length > 0 && card('Blind rules',
      h('p', { class: 'notice bad' }, 'A silent source can hide violations of these rules. They show as suspects meanwhile.'),
      table(BLIND_RULES, status.blindness.slice(0, SHOWN))),
    status.waits.length > 0 && card('Waiting for', status.waits.map(wait)),
    status.warnings.length > 0 && card('Warnings', status.warnings.map((reason) => wait({ reason }))),
    listed('Nodes', nodeColumns(status.leader), status.nodes),
    h('div', { class: 'pair', 'data-key': 'pair' },
      h('div', {},
        listed('Lanes', LANES, status.lanes),
        status.hot_keys.length > 0 && listed('Hot keys', HOT_KEYS, status.hot_keys),
        status.moves.length > 0 && listed('Moves', [['Recent', (move) => move]], status.moves)),
      listed('Shards', SHARDS, status.shards)))), signal);
}
