// Connects through whichever address answers first, and does so again after a timeout, CLUSTERDOWN or the LOADING of a starting node.
export async function connectReplaceable(addresses, { connect, send, close }) {
  async function connectToAny() {
    const attempts = addresses.map(connect);
    const first = await Promise.any(attempts);
    for (const attempt of attempts) attempt.then((other) => other === first || close(other), () => {});
    return first;
  }
  let current = await connectToAny();
  let replacement;
  async function replaceClient() {
    const previous = current;
    current = await connectToAny().finally(() => (replacement = undefined));
    close(previous);
  }
  async function sendWithTimeout(...args) {
    if (/^watch$/i.test(args[0])) throw new Error("ERR this library can send EXEC without its WATCH; use IFEQ");
    if (/^multi$/i.test(args[0])) throw new Error("ERR the commands behind MULTI can take another connection; use TXN");
    await replacement;
    const client = current;
    const timeout = new Error("timeout");
    let timer;
    try {
      return await Promise.race([send(client, args), new Promise((_, reject) => (timer = setTimeout(reject, 2000, timeout)))]);
    } catch (error) {
      if ((error === timeout || /CLUSTERDOWN|node is starting/i.test(error.message)) && client === current) await (replacement ??= replaceClient());
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }
  return { send: sendWithTimeout, close: () => close(current) };
}
