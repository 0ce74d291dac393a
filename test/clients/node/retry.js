import { setTimeout as sleep } from "node:timers/promises";

// client is the result of one of the connect functions.
export async function transfer(client, id, payer, payee, amount, timeoutMillis = 30000) {
  const deadline = Date.now() + timeoutMillis;
  for (;;) {
    try {
      return await client.send("TXN", id, "IFGE", payer, `${amount}`, "INCRBY", payer, `${-amount}`, "INCRBY", payee, `${amount}`);
    } catch (error) {
      const isFinal = /^(GUARDFAILED|IDCONFLICT|ERR|NOAUTH|NOPERM|WRONGPASS)\b|ResponseError:|PermissionDenied:/.test(error.message);
      if ((isFinal && !error.message.includes("max number of clients")) || Date.now() > deadline) throw error;
    }
    await sleep(100);
  }
}
