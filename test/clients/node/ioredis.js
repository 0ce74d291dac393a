import { Cluster, Command } from "ioredis";

// ioredis sends a command that it does not know to a random node, and reconnects after each redirect.
class RoutedCommand extends Command {
  getKeys() {
    return [this.args[0]];
  }
}

export async function connect(addresses) {
  const cluster = new Cluster(addresses, { slotsRefreshTimeout: 700, redisOptions: { commandTimeout: 1800 } });
  async function send(name, ...args) {
    try {
      return await cluster.sendCommand(new RoutedCommand(name, args, { replyEncoding: "utf8" }));
    } catch (error) {
      // ioredis does not reload the slot map after a timeout.
      if (error.name !== "ReplyError") await new Promise((resolve) => cluster.refreshSlotsCache(resolve));
      throw error;
    }
  }
  return { cluster, send, close: () => cluster.disconnect() };
}
