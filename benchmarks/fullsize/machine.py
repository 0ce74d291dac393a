"""Takes one machine through the stages of its plan."""

import resource
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import asdict

from output import save_logs, save_results
from plan import Plan, Stage
from programs import Programs
from rendezvous import Hub, Rendezvous
from sampler import Sampler, send_keepalives_forever
from stages import StageRun

# The plan begins once all machines have started this program, or ARRIVAL_TIMEOUT seconds after the hub has.
ARRIVAL_TIMEOUT = 60
SAVE_INTERVAL = 10
# The last seconds of a stage's timeout are for collecting its results.
COLLECT_SECONDS = 2
MAX_PREPARE_SECONDS = 25


class Machine:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.programs = Programs(plan)
        self.sampler = Sampler(plan)
        self.runs: list[StageRun] = []
        self.hub: Hub | None = None

    def run(self) -> None:
        plan = self.plan
        plan.state_directory.mkdir(parents=True, exist_ok=True)
        plan.output_directory.mkdir(parents=True, exist_ok=True)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped by SIGTERM"))
        if plan.instance == 0:
            self.hub = Hub(len(plan.hosts), plan.index)
        for loop in (self.sampler.sample_forever, self.save_forever, lambda: send_keepalives_forever(plan)):
            threading.Thread(target=loop, daemon=True).start()
        try:
            self.programs.start_services()
            rendezvous = Rendezvous(plan.hub, plan.index, ARRIVAL_TIMEOUT)
            self.run_stages(rendezvous)
            rendezvous.close()
            if self.hub:
                self.hub.wait_for_disconnects()
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            self.save_results()
            self.programs.kill_processes()
            save_logs(plan.state_directory, plan.output_directory)

    def run_stages(self, rendezvous: Rendezvous) -> None:
        origin, _ = rendezvous.finish_step(rendezvous.origin + ARRIVAL_TIMEOUT)
        start_time = deadline = origin
        for stage in self.plan.stages:
            deadline += stage.timeout
            run = StageRun(self.plan, self.programs, stage, start_time, deadline - COLLECT_SECONDS, list(self.runs))
            self.runs.append(run)
            is_ready = True
            if stage.kind != "start":
                prepare_deadline = min(start_time + MAX_PREPARE_SECONDS, run.deadline)
                is_ready = self.call_step(stage, lambda: run.prepare(prepare_deadline - 1))
                run.start_time, is_ready = rendezvous.finish_step(prepare_deadline, is_ready)
            is_successful = is_ready and self.call_step(stage, run.perform)
            self.call_step(stage, lambda: run.collect(min(deadline, time.time() + 2 * COLLECT_SECONDS)))
            end_time, is_successful = rendezvous.finish_step(deadline, is_successful)
            run.stop_slowdown()
            outcome = "skipped" if not is_ready else "succeeded" if is_successful else "failed"
            run.results.update(start_time=start_time, end_time=end_time, outcome=outcome)
            if self.hub:
                run.results["late_machines"] = self.hub.missing.get(rendezvous.step, [])
                print(f"{stage.name} {outcome} in {end_time - start_time:.0f} s, at {end_time - origin:.0f} s", flush=True)
            if run.stage.is_load:
                threading.Thread(target=save_logs, args=(self.plan.state_directory, self.plan.output_directory), daemon=True).start()
            start_time = end_time

    def call_step(self, stage: Stage, step: Callable[[], bool | None]) -> bool:
        """An exception fails the step, and leaves the later ones their chance."""
        try:
            return step() is not False
        except Exception:
            with open(self.plan.state_directory / "runner.log", "a") as log:
                print(f"in {stage.name}:", traceback.format_exc(), file=log)
            return False

    def save_forever(self) -> None:
        time.sleep(self.plan.index * 0.37 % SAVE_INTERVAL)
        while True:
            self.save_results()
            time.sleep(SAVE_INTERVAL)

    def save_results(self) -> None:
        plan = self.plan
        save_results(plan.output_directory, {
            "index": plan.index, "host": plan.host, "role": plan.role, "machine_count": len(plan.hosts), "server_count": plan.server_count,
            "stages": [asdict(stage) for stage in plan.stages], "results": {run.stage.name: run.get_results() for run in list(self.runs)},
            "samples": self.sampler.get_columns()})
