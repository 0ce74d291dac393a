"""The machines and the stages of a run."""

import argparse
from dataclasses import dataclass, fields, replace
from pathlib import Path

CLIENT_PORT, PEER_PORT, ADMIN_PORT = 7000, 7001, 7002
FLOOR_PORT, KEEPALIVE_PORT, RENDEZVOUS_PORT, HUB_PORT, S3_PORT = 7200, 7301, 7302, 7400, 8333
BUCKET = "stillpoint"
PROGRAMS = ("stillpoint", "transferfloor", "restorecheck")


@dataclass(frozen=True)
class Stage:
    """Times are in seconds. A stage may also use the time that earlier ones have left of their timeouts."""

    kind: str
    timeout: float
    rate: float = 750  # transfers per second and server
    duration: float = 0  # of the floor, or of the load before the first snapshot
    count: int = 0  # of snapshots, or of checked recovery points
    interval: float = 0.7  # from the outcome of a snapshot to the next request
    reserve: float = 55  # of the timeout, for opening the accounts, the warm-up and the checks
    connections: int = 1  # from each generator to each server
    faults: float = 0  # from the start of the stage to the first of the faults; 0 injects none
    slow: tuple[int, ...] = ()  # indexes of the servers that lose CPU time
    name: str = ""

    @property
    def is_load(self) -> bool:
        return self.kind in ("snapshots", "points")


DEFAULTS = {stage.kind: stage for stage in (
    Stage("start", 65), Stage("limits", 12), Stage("floor", 24, duration=12), Stage("snapshots", 140, duration=15, count=30),
    Stage("points", 55, duration=20, count=3), Stage("restore", 55), Stage("compare", 25))}
DEFAULT_STAGES = ["limits", "floor", "floor:rate=1250", "snapshots", "points", "snapshots:rate=1250", "restore", "compare"]


@dataclass(frozen=True)
class Plan:
    index: int
    hosts: list[str]
    server_count: int
    generator_count: int
    stages: list[Stage]
    program_directory: Path
    weed_path: Path
    state_directory: Path
    output_directory: Path
    memory: str

    @property
    def servers(self) -> list[str]:
        return self.hosts[:self.server_count]

    @property
    def stores(self) -> list[str]:
        return self.hosts[self.server_count + self.generator_count:]

    @property
    def data_stores(self) -> list[str]:
        """The first S3 server has the metadata. Among four or more it has nothing else, since every request needs it."""
        return self.stores[1:] if len(self.stores) >= 4 else self.stores

    @property
    def hub(self) -> str:
        """The first generator, which also performs the administrative steps."""
        return self.hosts[self.server_count]

    @property
    def host(self) -> str:
        return self.hosts[self.index]

    @property
    def zone(self) -> str:
        return f"z{self.index % 3}"

    @property
    def instance(self) -> int:
        """This machine's index among the generators."""
        return self.index - self.server_count

    @property
    def role(self) -> str:
        return "server" if self.instance < 0 else "generator" if self.instance < self.generator_count else "store"

    @property
    def s3_endpoints(self) -> list[str]:
        return [f"http://{host}:{S3_PORT}" for host in self.data_stores]

    @property
    def s3_endpoint(self) -> str:
        """The gateway of this machine. That of an S3 server with data is its own."""
        return self.s3_endpoints[(self.index - len(self.hosts)) % len(self.data_stores)]

    def list_seeds(self, port: int) -> str:
        return ",".join(f"{host}:{port}" for host in self.servers[:3])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--index", type=int, required=True, help="of this machine, from 0: servers, then generators, then S3 servers")
    parser.add_argument("--hosts", required=True, help="comma-separated hosts, or one name with {} for the index")
    parser.add_argument("--servers", type=int, required=True, help="number of servers")
    parser.add_argument("--generators", type=int, required=True, help="number of load generators")
    parser.add_argument("--stores", type=int, required=True, help="number of S3 servers")
    parser.add_argument("--programs", type=Path, default="bin", help="directory with " + ", ".join(PROGRAMS))
    parser.add_argument("--weed", type=Path, default="bin/weed", help="the program of SeaweedFS, which only the S3 servers need")
    parser.add_argument("--state", type=Path, required=True, help="new or empty directory for this machine's data and whole logs")
    parser.add_argument("--output", type=Path, required=True, help="directory for this machine's compressed results")
    parser.add_argument("--memory", default="8GiB", help="of each server")
    parser.add_argument("stages", nargs="*", default=DEFAULT_STAGES, metavar="STAGE[:NAME=VALUE,...]",
                        help="default: " + " ".join(DEFAULT_STAGES))


def parse_stage(text: str) -> Stage:
    kind, _, settings = text.partition(":")
    if kind not in DEFAULTS:
        raise ValueError(f"stage {text!r} is not one of {', '.join(DEFAULTS)}")
    stage = DEFAULTS[kind]
    types = {field.name: field.type for field in fields(Stage) if field.type in (int, float)}
    types["slow"] = lambda value: tuple(int(index) for index in value.split("+"))
    for setting in filter(None, settings.split(",")):
        name, _, value = setting.partition("=")
        try:
            stage = replace(stage, **{name: types[name](value)})
        except (KeyError, ValueError):
            raise ValueError(f"{setting!r} in stage {text!r} is not NAME=NUMBER with one of the names {', '.join(types)}") from None
    return stage


def parse_plan(arguments: argparse.Namespace) -> Plan:
    counts = (arguments.servers, arguments.generators, arguments.stores)
    if arguments.servers < 3 or min(counts) < 1:
        raise ValueError(f"the counts of servers, generators and stores are {counts}, expected at least (3, 1, 1)")
    hosts = [arguments.hosts.format(index) for index in range(sum(counts))] if "{" in arguments.hosts else arguments.hosts.split(",")
    if len(hosts) != sum(counts) or not 0 <= arguments.index < len(hosts):
        raise ValueError(f"there are {len(hosts)} hosts and --index is {arguments.index}, expected {sum(counts)} hosts and a lower index")
    stages = [parse_stage(text) for text in arguments.stages]
    if stages[0].kind != "start":
        stages.insert(0, DEFAULTS["start"])
    if any(stage.kind == "start" for stage in stages[1:]):
        raise ValueError("only the first stage can be start")
    if any(stage.kind == "compare" and previous.kind != "restore" for previous, stage in zip(stages, stages[1:])):
        raise ValueError("the stage compare must follow restore")
    stages = [replace(stage, name=f"{number}-{stage.kind}") for number, stage in enumerate(stages)]
    plan = Plan(arguments.index, hosts, arguments.servers, arguments.generators, stages, arguments.programs.resolve(), arguments.weed.resolve(),
                arguments.state.resolve(), arguments.output.resolve(), arguments.memory)
    for path in [plan.weed_path] if plan.role == "store" else [plan.program_directory / name for name in PROGRAMS]:
        if not path.is_file():
            raise ValueError(f"the program {path} does not exist")
    if plan.state_directory.exists() and any(plan.state_directory.iterdir()):
        raise ValueError(f"--state {plan.state_directory} is not empty")
    return plan
