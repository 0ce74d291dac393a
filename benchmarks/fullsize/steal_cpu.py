"""Takes about 55% of one core from every other process, in stalls of up to 22 ms, as a busy host does.

Usage: steal_cpu.py CORE START_UNIX_TIME END_UNIX_TIME. It needs root. /proc/stat counts its time as nice.
"""

import os
import random
import sys
import time

core, start_time, end_time = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
os.nice(1)
os.sched_setaffinity(0, {core})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
time.sleep(max(start_time - time.time(), 0))
while time.time() < end_time:
    stall_end = time.time() + random.uniform(0, 0.022)
    while time.time() < stall_end:
        pass
    time.sleep(random.uniform(0, 0.018))
