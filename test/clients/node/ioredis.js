import { Cluster, Command } from "ioredis";

// ioredis sends a command that it does not know to a random node, and reconnects after each redirect.
class RoutedCommand extends Command {
  getKeys() {
    return [this.args[0]];
  }
}

class OrderedCluster extends Cluster {
  // ioredis would resend a write that may have been applied, and a refused one after later ones.
  handleError(error, attempts, handlers) {
    if (error.message.startsWith("MOVED")) return super.handleError(error, attempts, handlers);
    if (error.name !== "ReplyError" || error.message.startsWith("CLUSTERDOWN")) this.refreshSlotsCache();
    handlers.defaults();
  }

  // It would resend a redirected command after the later ones of its pipeline.
  sendCommand(command, ...args) {
    const { redirection } = command;
    if (!redirection) return super.sendCommand(command, ...args);
    this.refreshSlotsCache();
    command.redirection = undefined;
    command.reject(redirection.error);
    return command.promise;
  }
}

export async function connect(addresses) {
  const cluster = new OrderedCluster(addresses, { slotsRefreshTimeout: 700, redisOptions: { commandTimeout: 1800 } });
  async function send(name, ...args) {
    if (/^multi$/i.test(name)) throw new Error("ERR the commands behind MULTI can take another connection; use cluster.multi");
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
