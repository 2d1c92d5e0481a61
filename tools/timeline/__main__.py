"""Where the time of a benchmark's queries goes, in a cell with one peer on each machine.

    python -m timeline sample FOLDER/samples [--network-pid PID]      on each machine, during the run
    python -m timeline table REPORT.json FOLDER...                    afterwards, with each peer's log in its machine's folder

Start the peers with SHARDCOUNT_LOG=info,openraft=off,shardcount_query=trace and SHARDCOUNT_LOG_FORMAT=json.
"""
import argparse
import json
from pathlib import Path

from .sample import sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    sampling, tabling = commands.add_parser("sample"), commands.add_parser("table")
    sampling.add_argument("file", type=Path)
    sampling.add_argument("--network-pid", type=int, help="a process that carries the machine's traffic, such as a tunnel")
    tabling.add_argument("report", type=Path)
    tabling.add_argument("folders", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        sample(arguments.file, arguments.network_pid)
    else:
        # The machines that only sample need no numpy.
        from .table import print_tables

        print_tables(json.loads(arguments.report.read_text()), arguments.folders)


main()
