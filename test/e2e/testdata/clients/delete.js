// Deletes a key and then sets it, without waiting in between, and prints what it holds. Usage: delete.js HOST PORT
const [host, port] = process.argv.slice(2);

(async () => {
  const client = require('redis').createCluster({ rootNodes: [{ socket: { host, port: Number(port) } }] });
  await client.connect();
  await Promise.all([client.del('k'), client.set('k', 'set last')]);
  console.log(await client.get('k'));
  process.exit(0);
})();
