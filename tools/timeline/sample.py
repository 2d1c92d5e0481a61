"""Notes what one machine's cores do, fifty times a second, until it is ended."""
import os
import time
import zlib
from pathlib import Path

EVERY = 0.02
USES = ["rows", "calls", "kernel", "network", "disk", "stolen", "idle"]


def slowness() -> float:
    """The seconds that this machine takes for a fixed piece of work, at best."""
    block, times = bytes(n * n % 251 for n in range(200_000)), []
    for _ in range(40):
        began = time.thread_time()
        zlib.compress(block)
        times.append(time.thread_time() - began)
    return min(times)


def sample(path: Path, network_pid: int | None) -> None:
    """The first line is the machine's slowness. Each other has the time, and the ticks so far for each of `USES`.

    Scans run on threads with a positive niceness, which is how the kernel's counts tell them from calls.
    """
    cores = os.open("/proc/stat", os.O_RDONLY)
    carrier = os.open(f"/proc/{network_pid}/stat", os.O_RDONLY) if network_pid else None
    with path.open("w", buffering=1 << 12) as out:
        print(slowness(), file=out)
        while True:
            user, nice, system, idle, iowait, irq, softirq, steal = map(int, os.pread(cores, 200, 0).split()[1:9])
            own = os.pread(carrier, 400, 0).rpartition(b")")[2].split()[11:13] if carrier else [b"0", b"0"]
            its_user, its_system = map(int, own)
            network = its_user + its_system + irq + softirq
            print(f"{time.time():.3f}", nice, user - its_user, system - its_system, network, iowait, steal, idle, file=out)
            time.sleep(EVERY)
