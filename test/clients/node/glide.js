import { ClusterBatch, GlideClusterClient } from "@valkey/valkey-glide";
import { connectReplaceable } from "./replaceable_client.js";

export function connect(addresses) {
  return connectReplaceable(addresses, {
    connect: (address) => {
      const { hostname, port } = new URL(`redis://${address}`);
      return GlideClusterClient.createClient({ addresses: [{ host: hostname, port: Number(port) }], requestTimeout: 3000 });
    },
    // Outside a batch, valkey-glide would resend a refused command after later ones.
    send: async (client, args) => {
      const route = { type: "primarySlotKey", key: args[1] };
      const [reply] = await client.exec(new ClusterBatch(false).customCommand(args), false, { route });
      if (reply instanceof Error) throw reply;
      return reply;
    },
    close: (client) => client.close(),
  });
}
