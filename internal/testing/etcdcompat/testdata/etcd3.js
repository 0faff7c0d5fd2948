// Holds a lease and an election with npm's etcd3, and for each line of input uses a lock, an STM and a watch.
const assert = require("node:assert");
const { once } = require("node:events");
const readline = require("node:readline");
const { Etcd3 } = require("etcd3");

async function main() {
  const client = new Etcd3({ hosts: process.argv.slice(2) });
  const watcher = await client.watch().prefix("count").create();
  const counts = [];
  watcher.on("put", (key) => counts.push(Number(key.value)));
  const lease = client.lease(15);
  lease.on("lost", (error) => assert.fail(error));
  await lease.put("service/a").value("1");
  await lease.put("service/b").value("2");
  const campaign = client.election("leader", 15).campaign("a");
  campaign.on("error", (error) => assert.fail(error));
  await campaign.wait();
  const observer = await client.election("leader").observe();
  console.log("started");

  const expectedCounts = [];
  for await (const line of readline.createInterface({ input: process.stdin })) {
    await client.lock("job").do(() =>
      client.stm().transact(async (stm) => stm.put("count").value(Number(await stm.get("count")) + 1)));
    expectedCounts.push(expectedCounts.length + 1);
    while (counts.length < expectedCounts.length) {
      await once(watcher, "put");
    }
    assert.deepEqual(counts, expectedCounts);
    await lease.keepaliveOnce();
    assert.equal(await client.getAll().prefix("service/").count(), 2);
    assert.equal(observer.leader(), "a");
    console.log(`passed ${line}`);
  }
  await campaign.resign();
  await lease.revoke();
  assert.equal(await client.getAll().prefix("service/").count(), 0);
  process.exit(0);
}

main();
