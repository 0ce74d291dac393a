// Sends pipelines, single writes, watched transactions and a transfer. The proxy of resend_test.go fails the first of each kind.
import assert from "node:assert";
import { connect } from "./ioredis.js";
import { transfer } from "./retry.js";

const client = await connect(process.argv.slice(2));

/** @param {string} key */
async function setWatchedKey(key) {
  await client.cluster.watch(key);
  return client.cluster.multi().set(key, 1).exec();
}

/** @returns {Promise<string>} */
function waitForConnection() {
  return client.cluster.ping().catch(waitForConnection);
}

async function checkWatchPrecedesLaterCommands() {
  await Promise.all([client.cluster.watch("changed"), client.cluster.set("changed", 1)]);
  assert.equal(await client.cluster.multi().set("changed", 2).exec(), null);
}

async function checkWatchesOnTwoConnectionsFailMulti() {
  await client.cluster.watch("{two}first");
  await client.cluster.set("{two}first", 1);
  await client.cluster.append("lost-watch", "x").catch(() => {});
  await waitForConnection();
  await client.cluster.watch("{two}second");
  assert.throws(() => client.cluster.multi(), /TRYAGAIN/);
}

async function checkRedirectedWatchFails() {
  await assert.rejects(client.cluster.watch("redirected"), /MOVED/);
  await client.cluster.unwatch();
}

// The watched key is in another slot than the MULTI, so no server can recognize this EXEC.
async function checkMultiNeedsTheConnectionOfItsWatch() {
  await client.cluster.watch("guard");
  await client.cluster.append("lost-guard", "x").catch(() => {});
  await waitForConnection();
  await assert.rejects(async () => client.cluster.multi().set("guarded", 1).exec());
}

await client.cluster.pipeline().set("{a}state", "pending").set("{a}state", "paid").exec();
await Promise.allSettled([client.send("SET", "{b}state", "pending"), client.send("SET", "{b}state", "paid")]);
await client.cluster.append("lost", "x").catch(() => {});
await waitForConnection();
await client.cluster.pipeline().append("lost-pipelined", "x").exec();
await waitForConnection();
await client.cluster.watch("watched");
await client.cluster.set("watched", "acknowledged");
await client.cluster.multi().set("watched", 1).exec().catch(() => {});
await waitForConnection();
await checkWatchPrecedesLaterCommands();
await checkWatchesOnTwoConnectionsFailMulti();
await checkRedirectedWatchFails();
await checkMultiNeedsTheConnectionOfItsWatch();
assert.deepEqual(await setWatchedKey("other"), [[null, "OK"]]);
await transfer(client, "pay", "payer", "payee", 1);
client.close();
