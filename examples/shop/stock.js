// Reserves the goods of an order, and passes the order on to the warehouse.
// Usage: stock.js PORT WAREHOUSE_PORT
'use strict';

const http = require('node:http');
const { Emitter } = require('slicewatch');

const [port, warehousePort] = process.argv.slice(2);
const emitter = new Emitter('stock', { events: ['reserved'] });

const server = http.createServer(async (request, response) => {
  const order = request.url.replace('/reserve/', '');
  const [, after] = /slicewatch\.after=(\w+)/.exec(request.headers.baggage) || [];
  emitter.emit('reserved', { order }, { after });

  const packing = await fetch(`http://127.0.0.1:${warehousePort}/pack/${order}`, {
    method: 'POST',
    headers: { baggage: `slicewatch.after=${emitter.tag()}` },
  }).catch(() => ({ status: 502 }));
  response.writeHead(packing.status).end();
});

emitter.waitUntilWatched().then(() => {
  server.listen(port, '127.0.0.1', () => console.log(`listening on ${port}`));
});
