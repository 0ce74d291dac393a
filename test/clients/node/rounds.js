// Runs one round of the scenario for each round number on stdin, and prints "ok" or the error.
import { createInterface } from "node:readline";
import { connect, transfer } from "./example.js";

async function runRound(client, value) {
  const key = `key:${value}`;
  await transfer(client, `pay:${value}`, "acct:payer", "acct:payee", 1);
  const refusal = await transfer(client, `refused:${value}`, "acct:empty", "acct:payee", 1).catch((error) => error.message.split(" ")[0]);
  await client.set(key, value);
  // ioredis requires all keys of a pipeline to be on one node.
  const results = await client.pipeline().set(`{${key}}:a`, value).set(`{${key}}:b`, value, "EX", 3600).get(`{${key}}:a`).exec();
  const failure = results.find(([error]) => error);
  if (failure) throw failure[0];
  const replies = [refusal, await client.get(key), ...results.map(([, reply]) => reply)].join(" ");
  return replies === `GUARDFAILED ${value} OK OK ${value}` ? "ok" : `wrong reply ${replies}`;
}

const client = connect(process.argv.slice(2));
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await runRound(client, line).catch((error) => JSON.stringify(error.message)));
}
client.disconnect();
