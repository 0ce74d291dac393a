"""Runs one round of the scenario for each round number on stdin, and prints "ok" or the error."""

import sys

import redis
from example import connect, transfer


def run_round(client, value):
    key = f"key:{value}"
    transfer(client, f"pay:{value}", "acct:payer", "acct:payee", 1)
    try:
        refusal = transfer(client, f"refused:{value}", "acct:empty", "acct:payee", 1)
    except redis.ResponseError as error:
        refusal = str(error).split()[0]
    client.set(key, value)
    pipeline = client.pipeline().set(f"{key}:a", value).set(f"{key}:b", value, ex=3600).get(f"{key}:a")
    replies = [refusal, client.get(key), *pipeline.execute()]
    client.mset({f"{{{key}}}:a": value, f"{{{key}}}:b": value})
    history = [
        client.execute_command("TXNSTATUS", f"pay:{value}"),
        client.execute_command("TXNSTATUS", f"unsent:{{pay:{value}}}"),
        client.execute_command("PREFIXSCAN", f"{{{key}}}:", "BEFORE", f"{{{key}}}:b"),
    ]
    if history != ["COMMITTED", None, [f"{{{key}}}:a", value]]:
        return f"wrong reply {history!r}"
    return "ok" if replies == ["GUARDFAILED", value, True, True, value] else f"wrong reply {replies!r}"


def main():
    client = connect(sys.argv[1:])
    for line in sys.stdin:
        try:
            print(run_round(client, line.strip()), flush=True)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            print(repr(error), flush=True)


if __name__ == "__main__":
    main()
