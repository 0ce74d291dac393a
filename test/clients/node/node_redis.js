import { createCluster } from "redis";
import { connectReplaceable } from "./replaceable_client.js";

export function connect(addresses) {
  const options = { minimizeConnections: true, topologyRefreshOnReconnectionAttemptStrategy: 100 };
  return connectReplaceable(addresses, {
    connect: (address) => {
      const rootNodes = [{ url: `redis://${address}`, socket: { socketTimeout: 2000 } }];
      return createCluster({ rootNodes, ...options }).on("error", () => {}).connect();
    },
    send: (cluster, args) => cluster.sendCommand(args[1], false, args),
    close: (cluster) => cluster.destroy(),
  });
}
