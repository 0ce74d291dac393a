# 2475: A reverse proxy's 502 ended a command

**Found by** an independent model that tested the clients and connectors.

**Symptom.** Behind a reverse proxy, `restore` exited with 1 when its node died, although other addresses answered.

**Cause.** The client took every HTTP status as the node's answer.

**Fix.** A 502 or 504 without a node's error body counts as a lost connection. A repeatable request goes to the next address, and any other has an unknown outcome.

**Test.** `TestClientTreatsTheGatewayErrorOfAProxyAsALostConnection`.
