// Checks what an emitter writes of awkward events. Usage: files.js FOLDER
'use strict';

const assert = require('node:assert');
const fs = require('node:fs');
const path = require('node:path');
const { Emitter } = require('../../../../clients/node');

const folder = process.argv[2];
process.chdir(folder);
const emitter = new Emitter('app', { events: ['hold'], spoolDir: 's', bufferBytes: 2 << 20 });
process.chdir('s');
emitter.close();

const named = '15e59a35b98a000085944171f73967e80566';
assert.strictEqual(emitter.tag('2020-01-01T00:00:00Z@foobar'), named);
assert.strictEqual(emitter.tag(named), named);
assert(emitter.emit('hold', { hold: 'nested', more: [1n] }));
const clients = path.join(folder, 's/clients');
const spool = fs
  .readdirSync(clients)
  .map((name) => path.join(clients, name))
  .find((each) => fs.statSync(path.join(each, '0.log')).size > 0);
const line = fs.readFileSync(path.join(spool, '0.log'), 'utf8');
const nested = JSON.parse(line.slice(line.indexOf('{')));
assert.deepStrictEqual(nested, { '@event': 'hold', hold: 'nested', more: ['1'] });

while (emitter.emit('hold', { hold: 'filler', note: 'x'.repeat(10000) }));
assert(!emitter.emit('other', {}));
assert(fs.existsSync(path.join(spool, 'type-other')));

fs.rmSync(path.join(folder, 's'), { recursive: true });
assert(emitter.emit('hold', { hold: 'after the cleaner' }));
const [successor] = fs.readdirSync(clients);
assert(fs.readFileSync(path.join(clients, successor, '0.log'), 'utf8').includes('the cleaner'));

// A value that JSON lacks must not pass for an absent optional field.
const odd = { ratio: NaN, big: 2 ** 60, nested: { when: new Date(NaN) }, absent: null };
assert(emitter.emit('hold', { hold: 'odd', ...odd }));
const expected = '"ratio":[null],"big":[null],"nested":{"when":[null]},"absent":null';
assert(fs.readFileSync(path.join(clients, successor, '0.log'), 'utf8').includes(expected));

// A stack may overflow at any call in `emit`.
const { fstatSync } = fs;
fs.fstatSync = () => {
  fs.fstatSync = fstatSync;
  throw new RangeError('Maximum call stack size exceeded');
};
assert(!emitter.emit('hold', { hold: 'too deep' }));
assert(fs.readFileSync(path.join(clients, successor, 'drops')).some(Boolean));
