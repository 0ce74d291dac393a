// Sends a pipeline, two watched transactions and a transfer. The proxy of resend_test.go fails the first of each kind.
import assert from "node:assert";
import { connect } from "./ioredis.js";
import { transfer } from "./retry.js";

const client = await connect(process.argv.slice(2));

/** @param {string} key */
async function setWatchedKey(key) {
  await client.cluster.watch(key);
  return client.cluster.multi().set(key, 1).exec();
}

await client.cluster.pipeline().set("{a}state", "pending").set("{a}state", "paid").exec();
await setWatchedKey("watched").catch(() => {});
assert.deepEqual(await setWatchedKey("other"), [[null, "OK"]]);
await transfer(client, "pay", "payer", "payee", 1);
client.close();
