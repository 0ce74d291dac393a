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

  // It would also send MULTI on another connection than its WATCH, where it runs unconditionally.
  #watchRoutes = new Set();

  watch(...args) {
    const callback = typeof args.at(-1) === "function" ? args.pop() : undefined;
    const command = new Command("watch", args, { replyEncoding: "utf8", keyPrefix: this.options.keyPrefix }, callback);
    const route = { slot: command.getSlot() }; // ioredis sets route.redis to the connection, and follows no redirect.
    this.#watchRoutes.add(route);
    return super.sendCommand(command, undefined, route).catch((error) => {
      this.#watchRoutes.delete(route);
      this.refreshSlotsCache();
      if (!callback) throw error;
    });
  }

  multi(...args) {
    if (this.#watchRoutes.size === 0) return super.multi(...args);
    const [node, ...otherNodes] = new Set([...this.#watchRoutes].map((route) => route.redis));
    if (!node || otherNodes.length > 0) {
      this.unwatch().catch(() => {});
      throw new Error("TRYAGAIN the watches are not on one connection; repeat the transaction from its first WATCH");
    }
    this.#watchRoutes.clear();
    return node.multi(...args);
  }

  async unwatch() {
    const replies = [...this.#watchRoutes].map((route) => super.sendCommand(new Command("unwatch"), undefined, route));
    this.#watchRoutes.clear();
    await Promise.all(replies);
    return "OK";
  }
}

export async function connect(addresses) {
  const cluster = new OrderedCluster(addresses, { slotsRefreshTimeout: 700, redisOptions: { commandTimeout: 1800 } });
  async function send(name, ...args) {
    if (/^multi$/i.test(name)) throw new Error("ERR the commands behind MULTI can take another connection; use cluster.multi");
    try {
      if (/^(un)?watch$/i.test(name)) return await cluster[name.toLowerCase()](...args);
      return await cluster.sendCommand(new RoutedCommand(name, args, { replyEncoding: "utf8" }));
    } catch (error) {
      // ioredis does not reload the slot map after a timeout.
      if (error.name !== "ReplyError") await new Promise((resolve) => cluster.refreshSlotsCache(resolve));
      throw error;
    }
  }
  return { cluster, send, close: () => cluster.disconnect() };
}
