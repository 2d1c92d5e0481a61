"""A process that runs one job, keeps it apart from the others, and measures it.

The keeper adopts the job's orphans. So their CPU time is counted, and none outlives the job. It signals only its own descendants.
"""
import contextlib
import ctypes
import os
import resource
import signal
import subprocess
import time
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

from namespaces import NETWORK, enter

from .jobs import Job

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36


def keep(job: Job, cores: set[int], directory: Path, report: Connection) -> None:
    """Reports the exit code, the seconds and the CPU seconds. SIGTERM ends the job, and so does the end of the scheduler."""
    signal.signal(signal.SIGTERM, lambda *_: kill_descendants())
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    # Linux's autogroups share a core evenly between sessions, so a job with many busy threads cannot starve its neighbours.
    os.setsid()
    os.sched_setaffinity(0, cores)
    if job.background:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        with contextlib.suppress(OSError):  # not every kernel has autogroups
            Path("/proc/self/autogroup").write_text("19")
    # With a loopback of its own, a job cannot meet another's ports. That takes root.
    with contextlib.suppress(PermissionError):
        enter(NETWORK)

    environment = os.environ | job.variables
    environment.pop("PYTHONPATH", None)  # it would hide the modules of the tools that tests run
    began = time.monotonic()
    with (directory / "log").open("w") as log:
        process = subprocess.Popen(job.prepare(directory), cwd=job.cwd, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    while (ended := os.wait())[0] != process.pid:
        pass
    seconds = time.monotonic() - began
    psutil.wait_procs(kill_descendants(), timeout=30)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    report.send((os.waitstatus_to_exitcode(ended[1]), seconds, usage.ru_utime + usage.ru_stime))


def kill_descendants() -> list[psutil.Process]:
    descendants: list[psutil.Process] = psutil.Process().children(recursive=True)
    for process in descendants:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    return descendants
