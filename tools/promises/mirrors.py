"""Scenarios of mirrors that are missing, rotten or stale. `mirrored:NAME` repeats a scenario with every scan sent to them, and `unmirrored:NAME` with none."""
import contextlib
import os
import shutil
from pathlib import Path

import going_back  # noqa: F401  This and three more modules have scenarios that are repeated here.
import judge
import rivals  # noqa: F401
import strangers  # noqa: F401
import upkeep  # noqa: F401
from large import QUESTIONS, ROWS, Flows
from nemesis import Nemesis
from restoring import scenario
from scenarios import SCENARIOS

REFETCHED = "243 mirrors are fetched again"
MIRRORED = "recover given-up-rows forgotten-commits nine swapped-disks losses-during-moves privacy".split()
UNMIRRORED = "storm rot unread-rot large-stripes".split()


def mirror_files(n: Nemesis) -> list[Path]:
    return sorted(file for peer in n.everyone() for file in n.cluster.directory(peer).glob("mirrors/*"))


def await_mirrors(n: Nemesis) -> None:
    with n.run.quiet():
        n.status(lambda status: not status["stripes"]["unsealed"] and not status["mirrors"]["pending"]
                 and status["mirrors"]["kept"] == status["mirrors"]["wanted"] > 0, REFETCHED, "every mirror to be kept", 120)


def spoil(n: Nemesis, how: str, earlier: dict[Path, bytes]) -> dict[Path, bytes]:
    """Spoils every mirror of every running peer, since none is needed. Returns what each had held."""
    def origin(file: Path) -> tuple[str, ...]:
        """Its stripe and slice."""
        return tuple(file.name.split(".")[:2])

    sound = {}
    for file in mirror_files(n):
        with contextlib.suppress(FileNotFoundError):  # a running peer deletes files meanwhile
            sound[file] = file.read_bytes()
    namesakes = {(file.parent, origin(file)): content for file, content in earlier.items()}
    for file, content in sound.items():
        with contextlib.suppress(FileNotFoundError), open(file, "r+b") as handle:
            at = n.rng.randrange(len(content) or 1)
            if how == "missing":
                file.unlink()
            elif how == "cut":
                handle.truncate(at)
            elif how == "flipped":
                os.pwrite(handle.fileno(), bytes(byte ^ 1 << n.rng.randrange(8) for byte in content[at:at + 1]), at)
            elif how == "stale":  # An earlier copy of the same slice, or else the peer's mirror that is nearest in size.
                others = (other for path, other in sound.items() if path.parent == file.parent and path != file)
                older = namesakes.get((file.parent, origin(file)), content)
                handle.write(older if older != content else min(others, key=lambda other: abs(len(other) - len(content)), default=b""))
    for peer in n.everyone() if how == "no folder" else ():
        shutil.rmtree(n.cluster.directory(peer) / "mirrors", ignore_errors=True)
    n.log("fault", action=f"mirrors ({how})", peers=[], files=len(sound))
    return sound


@scenario(18, "--stripe-rows", 2 * ROWS, "--grace-seconds", 3600)
def spoiled_mirrors(n: Nemesis) -> None:
    """All mirrors are deleted, cut, flipped or overwritten with earlier ones, and four peers then fail. Answers stay exact, and the mirrors come back."""
    flows, earlier = Flows(n), dict[Path, bytes]()
    faults = [n.kill, n.pause, n.drag, n.isolate, n.kill]
    for count, how in enumerate(n.rounds("missing", "no folder", "cut", "flipped", "stale", at_least=5)):
        if count == 2:
            flows.widen()
        flows.append()
        flows.append()
        await_mirrors(n)
        earlier = spoil(n, how, earlier)
        faults[count % len(faults)](victims := n.some(4))
        flows.check_all(QUESTIONS)
        n.read_everything()
        if how in ("cut", "flipped", "stale"):
            others = [file for file in earlier if not any(file.is_relative_to(n.cluster.directory(peer)) for peer in victims)]
            n.run.require(judge.UNTESTED, "a spoiled mirror of a large stripe to be read and given up",
                          lambda files=others, sound=earlier: any(len(sound[file]) > 10_000 and not file.exists() for file in files))
        n.mend(repaired=True)
    await_mirrors(n)
    n.kill(n.some(4))
    flows.check_all(QUESTIONS)


for name in MIRRORED:
    plain = SCENARIOS[name]
    SCENARIOS[f"mirrored:{name}"] = plain | {"flags": plain["flags"] | {"--mirrors": 2}, "options": plain["options"] | {"keys": {"route": "rebuilt"}}}
for name in UNMIRRORED:
    SCENARIOS[f"unmirrored:{name}"] = SCENARIOS[name] | {"flags": SCENARIOS[name]["flags"] | {"--mirrors": 0}}
