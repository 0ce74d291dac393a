// Withdraws 30 from a key with WATCH and a library's default settings, in the steps that watch_test.go requests.
import { createInterface } from "node:readline";
import { ClusterBatch, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [libraryName, key, address] = process.argv.slice(2);
const seed = { host: address.split(":")[0], port: Number(address.split(":")[1]) };

/** @type {Record<string, () => Promise<{client: {get(key: string): Promise<string>}, watchKey(): Promise<string>, setInMulti(value: string): Promise<unknown[] | null>}>>} */
const connectors = {
  async ioredis() {
    const client = new Cluster([seed]).on("error", () => {});
    return { client, watchKey: () => client.watch(key), setInMulti: (value) => client.multi().set(key, value).exec() };
  },
  async "node-redis"() {
    const client = await createCluster({ rootNodes: [{ socket: seed }] }).on("error", () => {}).connect();
    return { client, watchKey: () => client.sendCommand(key, false, ["WATCH", key]), setInMulti: (value) => client.multi().set(key, value).exec() };
  },
  async "valkey-glide"() {
    Logger.setLoggerConfig("off");
    const client = await GlideClusterClient.createClient({ addresses: [seed] });
    return { client, watchKey: () => client.watch([key]), setInMulti: (value) => client.exec(new ClusterBatch(true).set(key, value), true) };
  },
};

const { client, watchKey, setInMulti } = await connectors[libraryName]();
let balance = 0;
for await (const line of createInterface({ input: process.stdin })) {
  try {
    if (line === "0") {
      await watchKey();
      balance = Number(await client.get(key));
    } else if (line === "1") {
      await client.get(key);
    } else if ((await setInMulti(`${balance - 30}`)) === null) {
      throw new Error("EXEC returned null");
    }
    console.log("ok");
  } catch (error) {
    console.log(JSON.stringify(error.message));
  }
}
