import { GlideClusterClient } from "@valkey/valkey-glide";
import { connectReplaceable } from "./replaceable_client.js";

export function connect(addresses) {
  return connectReplaceable(addresses, {
    connect: (address) => {
      const { hostname, port } = new URL(`redis://${address}`);
      return GlideClusterClient.createClient({ addresses: [{ host: hostname, port: Number(port) }], requestTimeout: 3000 });
    },
    send: (client, args) => client.customCommand(args, { route: { type: "primarySlotKey", key: args[1] } }),
    close: (client) => client.close(),
  });
}
