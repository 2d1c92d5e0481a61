"""A process that runs one job, keeps it apart from the others, and measures it.

The keeper adopts the job's orphans. So their CPU time is counted, and none outlives the job. It signals only its own descendants.
"""
import contextlib
import ctypes
import os
import resource
import shutil
import signal
import subprocess
import time
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

from namespaces import MOUNTS, NETWORK, enter, sh

from .jobs import FILES, Job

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
    # On a disk that all jobs share, one job's writes hold up the others' syncs, and peers then go round members that are well.
    is_mounted = job.in_memory and mount_memory(directory / FILES)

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
    code = os.waitstatus_to_exitcode(ended[1])
    if code and is_mounted:
        save_to_disk(directory / FILES)
    report.send((code, seconds, usage.ru_utime + usage.ru_stime))


def mount_memory(place: Path) -> bool:
    """It ends with the keeper. That takes root."""
    try:
        enter(MOUNTS)
    except PermissionError:
        return False
    sh("mount", "-t", "tmpfs", "job", place)
    return True


def save_to_disk(place: Path) -> None:
    """Leaves what was mounted there under the same path, which the job's log names."""
    copy = place.with_suffix(".copy")
    subprocess.run(["cp", "--archive", place, copy], check=False)
    sh("umount", "--lazy", place)
    copy.replace(place)


def bytes_in_memory(keeper: int | None, directory: Path) -> int:
    place = Path(f"/proc/{keeper}/root{directory / FILES}")
    try:
        return shutil.disk_usage(place).used if place.is_mount() else 0
    except OSError:  # it has just ended
        return 0


def kill_descendants() -> list[psutil.Process]:
    descendants: list[psutil.Process] = psutil.Process().children(recursive=True)
    for process in descendants:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    return descendants
