import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

export function connect(addresses) {
  return new Cluster(addresses, { redisOptions: { commandTimeout: 3000 } });
}

export async function transfer(client, id, payer, payee, amount, timeoutMillis = 30000) {
  const deadline = Date.now() + timeoutMillis;
  for (;;) {
    try {
      return await client.call("TXN", id, "IFGE", payer, amount, "INCRBY", payer, -amount, "INCRBY", payee, amount);
    } catch (error) {
      if (/^(GUARDFAILED|ERR|NOAUTH|NOPERM|WRONGPASS) /.test(error.message) || Date.now() > deadline) throw error;
    }
    await sleep(100);
  }
}
