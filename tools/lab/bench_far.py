"""Measures lag at a second site, whose receiver has no fibre.

Mirror 1 stays at the first site, for comparison. Other options go to scripts/bench-lag.
"""

import argparse
import subprocess
from pathlib import Path

from lab import Lab, Options, arguments
from lab.build import CHECKOUT
from lab.far_line import FarLine


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-far", description=__doc__, allow_abbrev=False)
    parser.add_argument("--round-trip-ms", type=float, default=80, help="of the line (%(default)s)")
    parser.add_argument("--line-mbit", type=float, default=0, help="its rate (no limit)")
    parser.add_argument("--mirrors", type=arguments.at_least(1), default=3, help="far ones (%(default)s)")
    parser.add_argument("--direct", action="store_true", help="each mirror fetches across the line itself")
    parser.add_argument("--seed", type=arguments.at_least(0), default=1, help="(%(default)s)")
    args, others = parser.parse_known_args()
    options = Options(
        receivers=3 if args.direct else 4,
        mirrors=1 + args.mirrors,
        spool_mb=1024,
        buffers_mb=512,
        seed=args.seed,
    )
    with arguments.lab_directory(None) as directory:
        lab = Lab.create(Path(directory) / "lab", options)
        h = lab.historian
        first_site = [receiver.address(1) for receiver in h.receivers[:3]]
        with FarLine(first_site, args.round_trip_ms, args.line_mbit) as line:
            sources = list(line.ways.values())
            if not args.direct:
                h.receivers[3].configure({"link.listen": None, "channel.peers": sources})
                sources = [h.receivers[3].address(1)]
            for mirror in h.mirrors[1:]:
                mirror.configure({"channel.receivers": sources})
            try:
                lab.start()
                lab.wait_until_ready(300)
                carried, stored = line.carried, h.receivers[0].status()["spool"]["bytes"]
                bench = [f"{CHECKOUT}/scripts/bench-lag", "--running", "--dir", f"{directory}/lab", *others]
                status = subprocess.call(bench)
                stored = h.receivers[0].status()["spool"]["bytes"] - stored
                print(f"The line carried {(line.carried - carried) / 1e6:.0f} MB.", end=" ")
                print(f"A receiver's spool grew by {stored / 1e6:.0f} MB.")
                return status
            finally:
                lab.down()


if __name__ == "__main__":
    arguments.run(main)
