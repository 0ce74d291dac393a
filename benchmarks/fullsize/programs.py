"""Starts and stops the programs of one machine."""

import http.client
import json
import os
import subprocess
import time
import urllib.request
from pathlib import Path

from plan import ADMIN_PORT, BUCKET, CLIENT_PORT, PEER_PORT, S3_PORT, Plan

REPOSITORY = f"s3://{BUCKET}/main?region=us-east-1&use_path_style=true"
ACCESS_KEY, SECRET_KEY = "benchmark", "benchmark-secret"
MASTER_PORTS, VOLUME_PORTS, FILER_PORTS = (8335, 8336), (8337, 8338), (8339, 8340)  # HTTP and gRPC
STOP_TIMEOUT = 1.5  # seconds from SIGTERM to SIGKILL
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request_url(url: str, timeout: float, method: str = "GET", body: bytes | None = None) -> bytes | None:
    """Returns None after any failure."""
    try:
        with _opener.open(urllib.request.Request(url, body, {"Content-Type": "application/octet-stream"} if body else {}, method=method), timeout=timeout) as response:
            return response.read()
    except (OSError, http.client.HTTPException):
        return None


class Programs:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.processes: list[subprocess.Popen[bytes]] = []
        self.services: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = os.environ | {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_EC2_METADATA_DISABLED": "true", "AWS_ENDPOINT_URL": plan.s3_endpoint,
            "STILLPOINT_REPOSITORY": REPOSITORY, "STILLPOINT_ADMIN": plan.list_seeds(ADMIN_PORT), "HOME": str(plan.state_directory)}

    def start_process(self, name: str, program: str | Path, *arguments: object) -> subprocess.Popen[bytes]:
        """Writes stdout to NAME.out and appends stderr to NAME.log, in the state directory."""
        directory = self.plan.state_directory
        with open(directory / f"{name}.out", "wb") as output, open(directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen([self.plan.program_directory / program, *map(str, arguments)],
                                       stdin=subprocess.DEVNULL, stdout=output, stderr=log, env=self.environment, cwd=directory)
        self.processes = [running for running in self.processes if running.returncode is None] + [process]
        return process

    def run_process(self, name: str, deadline: float, program: str, *arguments: object) -> bool:
        """Reports whether the program has succeeded. It stops the program at deadline."""
        process = self.start_process(name, program, *arguments)
        try:
            return process.wait(max(deadline - STOP_TIMEOUT - time.time(), 0)) == 0
        except subprocess.TimeoutExpired:
            process.terminate()
        try:
            process.wait(STOP_TIMEOUT)
        except subprocess.TimeoutExpired:
            process.kill()
        return False

    def read_json(self, file_name: str) -> dict | list | None:
        try:
            return json.loads((self.plan.state_directory / file_name).read_text())
        except (OSError, ValueError):
            return None

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def start_services(self) -> list[str]:
        """Starts those of this machine's long-running programs that are not running. Returns the names of those that had exited."""
        exited = [name for name, process in self.services.items() if process.poll() is not None]
        for name, command in self._list_services().items():
            if name in exited or name not in self.services:
                self.services[name] = self.start_process(name, *command)
        return exited

    def _list_services(self) -> dict[str, list]:
        plan = self.plan
        if plan.role == "server":
            return {"server": [
                "stillpoint", "server", "--data-dir", "data", "--advertise-host", plan.host, "--insecure", "--join", plan.list_seeds(PEER_PORT),
                "--client-address", f":{CLIENT_PORT}", "--peer-address", f":{PEER_PORT}", "--admin-address", f":{ADMIN_PORT}",
                "--memory", plan.memory, "--transaction-retention", "15s", "--zone", plan.zone]}
        return self._list_store_services() if plan.role == "store" else {}

    def _list_store_services(self) -> dict[str, list]:
        """Anonymous requests create the bucket and measure its bandwidth."""
        plan, actions = self.plan, ["Admin", "Read", "Write", "List"]
        identities = [{"name": "benchmark", "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}], "actions": actions},
                      {"name": "anonymous", "actions": actions}]
        (plan.state_directory / "s3.json").write_text(json.dumps({"identities": identities}))
        (plan.state_directory / "volumes").mkdir(exist_ok=True)
        weed, first_store = [plan.weed_path, "-logtostderr"], plan.stores[0]
        services = {"master": [
            *weed, "server", f"-ip={plan.host}", "-ip.bind=0.0.0.0", "-dir=.", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024",
            "-volume=false", "-filer", f"-master.port={MASTER_PORTS[0]}", f"-master.port.grpc={MASTER_PORTS[1]}",
            f"-filer.port={FILER_PORTS[0]}", f"-filer.port.grpc={FILER_PORTS[1]}"]} if plan.host == first_store else {}
        if plan.host in plan.data_stores and request_url(f"http://{first_store}:{FILER_PORTS[0]}/", 2) is not None:  # A gateway can exit if it starts before the filer.
            services["volume"] = [*weed, "volume", f"-ip={plan.host}", "-ip.bind=0.0.0.0", "-dir=volumes", "-max=24", "-minFreeSpace=0",
                                  f"-port={VOLUME_PORTS[0]}", f"-port.grpc={VOLUME_PORTS[1]}", f"-mserver={first_store}:{MASTER_PORTS[0]}.{MASTER_PORTS[1]}"]
            services["gateway"] = [*weed, "s3", "-ip.bind=0.0.0.0", f"-port={S3_PORT}", f"-port.grpc={S3_PORT + 1}", "-port.iceberg=0", "-config=s3.json",
                                   f"-filer={first_store}:{FILER_PORTS[0]}.{FILER_PORTS[1]}"]
        return services


def create_bucket(plan: Plan) -> bool:
    """Succeeds once every S3 server has registered. It then has created the volumes, so that the first uploads spread evenly."""
    master, bucket = f"http://{plan.stores[0]}:{MASTER_PORTS[0]}", f"{plan.s3_endpoint}/{BUCKET}"
    status = request_url(f"{master}/dir/status", 3) or b""
    if status.count(b'"Url"') < len(plan.data_stores):
        return False
    request_url(bucket, 3, "PUT")
    if request_url(bucket, 3, "HEAD") is None:
        return False
    return request_url(f"{master}/vol/grow?collection={BUCKET}&count={4 * len(plan.data_stores)}", 30) is not None
