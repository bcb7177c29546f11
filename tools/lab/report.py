"""The lag benchmark's figures."""

import math

from lab.load import Record
from lab.node import Json

PERCENTILES = {"p50": 50, "p99": 99, "p99.9": 99.9, "worst": 100}


def percentiles_ms(lags: list[float]) -> dict[str, float]:
    """By nearest rank, so each is a lag that occurred."""
    ordered = sorted(lags)
    return {
        name: 1000 * ordered[math.ceil(round(len(ordered) * share / 100, 6)) - 1]
        for name, share in PERCENTILES.items()
    }


def lag_table(record: Record, since: float) -> dict[str, dict[str, float]]:
    lags = {mirror: record.lags(mirror, since) for mirror in record.shown}
    table = {mirror: percentiles_ms(lags[mirror]) for mirror in lags}
    worst = {name: max(row[name] for row in table.values()) for name in PERCENTILES}
    first = percentiles_ms([min(commit) for commit in zip(*lags.values())])
    return {**table, "first to show": first, "worst mirror": worst}


def _slowest(slowest: Json) -> list[str]:
    shares = ", ".join(f"{cause} {share:.0%}" for cause, share in slowest["shares"].items())
    episodes = (
        "{lag_ms:.0f} ms at {at_s:.0f} s ({cause})".format(**episode) for episode in slowest["episodes"]
    )
    return [f"the slowest 1% coincided with: {shares}", f"worst episodes: {', '.join(episodes)}"]


def _rounded(verdict: Json) -> Json:
    return {**verdict, "figure": round(verdict["figure"], 3 if verdict["target"] < 10 else 1)}


def text(result: Json) -> str:
    """The figure that matters comes last."""
    lines = [f"{'process':36}{'cores':>8}{'peak MB':>10}"]
    for name, used in result["processes"].items():
        lines.append(f"{name:36}{used['cores']:8.2f}{used['peak_mb']:10.0f}")
    lines.append("machine: {busy:.1f} of {cores} cores busy, {stolen:.2f} stolen".format(**result["machine"]))
    lines.append("")
    for name, drops in result["drops"].items():
        lines.append(f"{name} dropped: " + ", ".join(f"{cause} {count}" for cause, count in drops.items()))
    if result["diode_own_drops"]:
        lines.append("THE TEST DIODE ITSELF DROPPED PACKETS, so loss was above what was asked for")
    lines.append(
        f"first copy: {result['database_mb']:.0f} MB, mirrors current after {result['copy_s']:.1f} s"
    )
    lines.append(
        "run: {seconds:.0f} s, {commits} commits, {bursts} bursts, {checkpoints} checkpoints".format(**result)
    )
    lines.append("WAL: {wal_mb_s:.1f} MB/s, {peak_wal_mb_s:.0f} in the busiest second".format(**result))
    if wire := result["wire_bytes"]:
        rate, share = wire * 8 / 1e6 / result["seconds"], wire / result["wal_bytes"]
        lines.append(f"wire: {wire} bytes, {rate:.0f} Mbit/s, {share:.2f} for each byte of WAL")
    for name, disk in result["disks"].items():
        read, written, requests = (disk[key] / result["seconds"] for key in ("read", "written", "requests"))
        lines.append(
            f"{name}'s disk: {read / 1e6:.0f} MB/s read, {written / 1e6:.0f} written, {requests:.0f} IOPS, "
            f"{disk['written'] / result['wal_bytes']:.2f} written for each byte of WAL"
        )
    if "healed_s" in result:
        lines.append(f"healed {result['healed_s']:.1f} s after the fibre was mended")
    if copy := result.get("copy"):
        rates = ", ".join(f"{kind} {mbit:.0f}" for kind, mbit in copy["mbit"].items())
        lines.append("base copy: {seconds:.0f} s, at {database_mb_s:.0f} MB/s of database".format(**copy))
        lines.append(f"meanwhile, in Mbit/s: {rates}")
    lines += _slowest(result["slowest"])
    lines += [f"WRONG: {problem}" for problem in result["problems"]] or [f"right: {result['checked']}"]
    lines += ["", f"{'lag in ms':20}" + "".join(f"{name:>10}" for name in PERCENTILES)]
    for name, row in result["lag_ms"].items():
        lines.append(f"{name:20}" + "".join(f"{value:10.1f}" for value in row.values()))
    if "targets" in result:
        lines += ["", f"{result['case']:20}{'target':>10}{'figure':>10}"]
        for verdict in result["targets"]:
            word = "met" if verdict["met"] else "MISSED"
            lines.append("{name:20}{target:10g}{figure:10.5g}  ".format(**_rounded(verdict)) + word)
    lines.append(f"\np99 lag {result['lag_ms']['worst mirror']['p99']:.1f} ms")
    return "\n".join(lines)
