// Usage: rounds.js EXAMPLE ADDRESS...
// Runs one round of the scenario for each round number on stdin, and prints "ok" or the error. A negative number sends nothing.
import { createInterface } from "node:readline";
import { Logger } from "@valkey/valkey-glide";
import { transfer } from "./retry.js";

async function runPipeline(client, key, value) {
  if (!client.cluster) {
    const writes = [client.send("SET", `{${key}}:a`, value), client.send("SET", `{${key}}:b`, value, "EX", "3600")];
    return [...(await Promise.all(writes)), await client.send("GET", `{${key}}:a`)];
  }
  // ioredis requires all keys of a pipeline to be on one node.
  const results = await client.cluster.pipeline().set(`{${key}}:a`, value).set(`{${key}}:b`, value, "EX", 3600).get(`{${key}}:a`).exec();
  const failure = results.find(([error]) => error);
  if (failure) throw failure[0];
  return results.map(([, reply]) => reply);
}

async function runRound(client, value) {
  if (Number(value) < 0) return "ok";
  const key = `key:${value}`;
  await transfer(client, `pay:${value}`, "acct:payer", "acct:payee", 1);
  const refusal = await transfer(client, `refused:${value}`, "acct:empty", "acct:payee", 1).catch((error) => error.message.match(/^\w+/)[0]);
  const isRejected = await transfer(client, `invalid:${value}`, "acct:payer", "acct:payee", 0.5, 3600000).catch((error) => /not an integer/.test(error.message));
  if (!(await client.send("MULTI").catch((error) => error.message)).includes("another connection")) return "wrong reply to MULTI";
  await client.send("SET", key, value);
  const replies = [refusal, isRejected, await client.send("GET", key), ...(await runPipeline(client, key, value))].join(" ");
  const page = await client.send("PREFIXSCAN", `{${key}}:`, "BEFORE", `{${key}}:b`);
  const history = JSON.stringify([await client.send("TXNSTATUS", `pay:${value}`), await client.send("TXNSTATUS", `unsent:{pay:${value}}`), page]);
  if (history !== JSON.stringify(["COMMITTED", null, [`{${key}}:a`, value]])) return `wrong reply ${history}`;
  return replies === `GUARDFAILED true ${value} OK OK ${value}` ? "ok" : `wrong reply ${replies}`;
}

Logger.setLoggerConfig("off"); // valkey-glide logs to stdout.
const { connect } = await import(`./${process.argv[2]}.js`);
const client = await connect(process.argv.slice(3));
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await runRound(client, line).catch((error) => JSON.stringify(error.message)));
}
client.close();
