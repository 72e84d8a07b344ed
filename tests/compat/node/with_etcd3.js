// npm's etcd3 across a leader kill. See tests/go/compat/programs_test.go for the protocol.

const assert = require('node:assert/strict');
const { once } = require('node:events');
const { setTimeout } = require('node:timers/promises');
const { Etcd3 } = require('etcd3');

async function exercise(client, prefix) {
  const key = `${prefix}key`;
  await client.put(key).value('one');
  assert.equal(await client.get(key).string(), 'one');
  const swap = () =>
    client.if(key, 'Value', '==', 'one').then(client.put(key).value('two')).commit();
  assert.ok((await swap()).succeeded);
  assert.ok(!(await swap()).succeeded);
  await client.stm().transact(async (txn) => txn.put(key).value(`${await txn.get(key).string()}!`));
  assert.deepEqual(await client.getAll().prefix(prefix).strings(), { [key]: 'two!' });

  const lease = client.lease(30);
  await lease.put(key).value('leased');
  await lease.revoke();
  assert.equal(await client.get(key).string(), null);

  await client
    .lock(`${prefix}lock`)
    .do(() => assert.rejects(client.lock(`${prefix}lock`).acquire()));

  const election = client.election(`${prefix}election`);
  const first = election.campaign('first');
  await first.wait();
  const second = election.campaign('second');
  const handedOver = second.wait();
  // Or the first could resign before the second has entered, and leave the observer no leader.
  const candidates = () => client.getAll().prefix(`election/${prefix}election/`).count();
  while ((await candidates()) < 2) await setTimeout(10);
  const observer = await election.observe();
  assert.equal(observer.leader(), 'first');
  const changed = once(observer, 'change');
  await first.resign();
  await handedOver;
  assert.deepEqual(await changed, ['second']);
  await observer.cancel();
  await second.resign();
}

async function acrossKill(client) {
  await exercise(client, 'before/');
  const lease = client.lease(10);
  lease.on('lost', assert.ifError);
  await lease.put('session').value('alive');
  const watcher = await client.watch().key('signal').create();
  const signal = once(watcher, 'put');

  console.log('kill the leader');
  await once(process.stdin, 'data');

  assert.equal(String((await signal)[0].value), 'killed');
  await once(lease, 'keepaliveSucceeded');
  assert.equal(await client.get('session').string(), 'alive');
  await exercise(client, 'after/');
}

function catchUp(client) {
  const watcher = client.watch().prefix('history/').startRevision('2').watcher();
  watcher.on('put', (kv) => console.log(kv.mod_revision));
  watcher.on('disconnected', (error) => console.error('cut off:', error.message));
  return once(process.stdin, 'data');
}

const [mode, ...hosts] = process.argv.slice(2);
(mode === 'catch-up' ? catchUp : acrossKill)(new Etcd3({ hosts })).then(() => process.exit(0));
