"""The seed of the random tests. It changes with the Rust code and with nothing else, so CI repeats a developer's run."""
import hashlib
from pathlib import Path


def seed_of_the_code():
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).resolve().parent.parent.glob("crates/**/*.rs")):
        digest.update(path.read_bytes())
    return int.from_bytes(digest.digest()[:4])


if __name__ == "__main__":
    print(seed_of_the_code())
