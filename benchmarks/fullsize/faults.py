"""The faults of a load: a frozen server, a killed coordinator and a lost zone, one after the other."""

import signal
import time

from plan import Plan
from programs import Programs
from sampler import read_server_counters

FREEZE, COORDINATOR, ZONE = "frozen server", "killed coordinator", "lost zone"
# The start and the duration of each fault, in seconds
SCHEDULE = {FREEZE: (0, 2), COORDINATOR: (10, 3), ZONE: (23, 12)}


def is_affected(plan: Plan, fault: str) -> bool:
    if fault == COORDINATOR:
        return read_server_counters().get("cluster_is_coordinator") == 1
    return plan.index == plan.server_count - 1 if fault == FREEZE else plan.zone == "z1"


def inject_faults(plan: Plan, programs: Programs, start_time: float, deadline: float) -> dict[str, tuple[float, float]]:
    """Performs this server's part of SCHEDULE, and returns the start and end times of the faults that affected it."""
    periods = {}
    for fault, (offset, duration) in SCHEDULE.items():
        if start_time + offset + duration > deadline:
            break
        # The role is read early, so that the coordinator's successor does not kill itself too.
        time.sleep(max(start_time + offset - 1.5 - time.time(), 0))
        if not is_affected(plan, fault):
            continue
        time.sleep(max(start_time + offset - time.time(), 0))
        server, fault_start_time = programs.services["server"], time.time()
        server.send_signal(signal.SIGSTOP if fault == FREEZE else signal.SIGKILL)
        time.sleep(duration)
        server.send_signal(signal.SIGCONT)
        programs.start_services()
        periods[fault] = (fault_start_time, time.time())
    return periods
