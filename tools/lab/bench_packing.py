"""scripts/bench-packing: records many shapes of WAL on real servers, and runs packing_bench on them.

Each shape gives two samples: the 32 MiB before a checkpoint, and the 32 MiB after it.
"""

import argparse
import itertools
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from lab import arguments, build
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.options import Options
from lab.waiting import wait_for

_SEGMENT = 16 << 20
_SAMPLE_SEGMENTS = 2
_WRITERS = 4

_TAG = "floor(power(20020.0 / 20, random()) * 20 - 19)::int"  # A few tags are busy, and most are not.
_VALUE = "(100 + random())::float4"
_NARROW = "CREATE TABLE t (tag int, ts timestamptz, value float8, quality int2); CREATE INDEX ON t (tag, ts)"
_ROWS = f"INSERT INTO t SELECT {_TAG}, clock_timestamp(), {_VALUE}, 192 FROM generate_series(1, 500)"


@dataclass(frozen=True)
class Shape:
    tables: str = ""
    # Several writers repeat it, each with its own number as {writer}. With none, pgdiode-load writes.
    statement: str = ""
    vacuum: bool = False  # Whether the second sample is a VACUUM.


def _table(columns: str, values: str, indexes: tuple[str, ...] = ("tag, ts",), rows: int = 500) -> Shape:
    return Shape(
        f"CREATE TABLE t ({columns});" + "".join(f"CREATE INDEX ON t ({key});" for key in indexes),
        f"INSERT INTO t SELECT {values} FROM generate_series(1, {rows}) n",
    )


SHAPES = {
    "readings": Shape(),
    "insert": Shape(_NARROW, _ROWS),
    "vacuum": Shape(_NARROW, _ROWS, vacuum=True),
    "single-rows": Shape(
        _NARROW,
        f"""DO $$ BEGIN FOR n IN 1..200 LOOP
              INSERT INTO t VALUES ({_TAG}, clock_timestamp(), {_VALUE}, 192); COMMIT;
            END LOOP; END $$""",
    ),
    "upsert": Shape(
        "CREATE TABLE t (tag int PRIMARY KEY, ts timestamptz, value float8)",
        f"""INSERT INTO t SELECT tag * {_WRITERS} + {{writer}}, clock_timestamp(), {_VALUE}
            FROM (SELECT DISTINCT floor(random() * 5000)::int AS tag FROM generate_series(1, 500)) tags
            ON CONFLICT (tag) DO UPDATE SET ts = excluded.ts, value = excluded.value""",
    ),
    "two-indexes": _table(
        "tag int, ts timestamptz, value float8",
        f"n + 2000 * {{writer}}, now(), {_VALUE}",
        ("tag, ts", "ts"),
        2000,
    ),
    "text": _table(
        "tag text, ts timestamptz, value float8",
        f"'plant/area' || n % 7 || '/sensor' || {_TAG} / 7, clock_timestamp(), {_VALUE}",
    ),
    "numeric": _table(
        "tag int, ts timestamptz, value numeric",
        f"{_TAG}, clock_timestamp(), round(random()::numeric * 2e4, 3)",
    ),
    "jsonb": _table(
        "id uuid, ts timestamptz, body jsonb",
        f"""gen_random_uuid(), clock_timestamp(), jsonb_build_object(
              'tag', 'sensor' || {_TAG}, 'value', round(random()::numeric * 100, 2), 'unit', 'kPa',
              'state', (ARRAY['normal', 'high', 'acknowledged'])[1 + floor(random() * 3)],
              'note', repeat('operator checked the valve. ', 2 + floor(random() * 4)::int))""",
        ("id",),
    ),
    "messages": _table(
        "tag int, ts timestamptz, message char(300)",
        f"{_TAG}, clock_timestamp(), (SELECT repeat(md5(floor(random() * 200 + n * 0)::text), 3))",
    ),
    "wide": _table(
        "tag int, ts timestamptz, " + ", ".join(f"v{column} float4" for column in range(80)),
        "n, clock_timestamp(), "
        + ", ".join(f"{10 + 13 * column} + round(random() * 200) / 100" for column in range(80)),
        rows=100,
    ),
    "chunks": Shape(
        "CREATE TABLE t (tag int, ts timestamptz, value float8, quality int2) PARTITION BY HASH (tag);"
        "CREATE INDEX ON t (ts DESC); CREATE INDEX ON t (tag, ts DESC);"
        + "".join(
            f"CREATE TABLE t{part} PARTITION OF t FOR VALUES WITH (MODULUS 4, REMAINDER {part});"
            for part in range(4)
        ),
        _ROWS,
    ),
}


def write(historian: Historian, shape: Shape, seed: int, enough: Callable[[], bool]) -> None:
    if not shape.statement:
        with Load(historian, wal_mb_s=50) as load:
            wait_for(lambda: load.progress() and enough(), "the WAL to be written", 3600, interval=0.2)
            load.finish()
        return

    def write_as(writer: int) -> None:
        with historian.primary.connect() as session:
            session.execute(f"SELECT setseed({(seed * _WRITERS + writer) % 1000 / 1000})")
            for count in itertools.count():
                if count % 10 == 0 and enough():
                    return
                session.execute(shape.statement.format(writer=writer))

    with ThreadPoolExecutor(_WRITERS) as pool:
        list(pool.map(write_as, range(_WRITERS)))


def record(name: str, args: argparse.Namespace) -> None:
    shape = SHAPES[name]
    settings = {"wal_keep_size": "4GB", "autovacuum": "off", "fsync": "off"}
    options = Options(
        baseline=True,
        mirrors=0,
        pg_bin=args.pg_bin,
        buffers_mb=256,
        seed=args.seed,
        primary_settings=settings,
    )
    with tempfile.TemporaryDirectory(dir=args.samples) as directory:
        Path(directory).chmod(0o711)
        with Lab.create(directory, options) as lab:
            primary = lab.historian.primary

            def segment() -> int:
                return int(primary.value("SELECT pg_current_wal_insert_lsn() - '0/0'")) // _SEGMENT

            def keep(label: str, first: int, count: int) -> None:
                with (args.samples / f"{name}.{label}").open("wb") as sample:
                    for number in range(first, first + count):
                        file = f"00000001{number >> 8:08X}{number & 255:08X}"
                        sample.write((primary.data_dir / "pg_wal" / file).read_bytes())

            if shape.tables:
                primary.sql(shape.tables)
            write(lab.historian, shape, args.seed, lambda: segment() * _SEGMENT > int(args.wal_mb) << 20)
            keep("before", segment() - _SAMPLE_SEGMENTS, _SAMPLE_SEGMENTS)
            primary.sql("CHECKPOINT")
            primary.sql("SELECT pg_switch_wal()")
            first = segment()
            if shape.vacuum:
                primary.sql("VACUUM t")
            write(lab.historian, shape, args.seed + 500, lambda: segment() >= first + _SAMPLE_SEGMENTS)
            primary.sql("SELECT pg_switch_wal()")
            keep("after", first, _SAMPLE_SEGMENTS)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-packing", description=__doc__)
    add = parser.add_argument
    add("samples", type=Path, help="a directory, such as /dev/shm/samples; those it has are used again")
    add("--shape", nargs="+", choices=SHAPES, default=list(SHAPES))
    add("--seed", type=int, default=1)
    add("--pg-bin", default=Options.pg_bin)
    add("--wal-mb", type=arguments.at_least(64), default=400, help="written before the checkpoint (400)")
    add("--frame-kib", nargs="+", default=["128"])
    args = parser.parse_args()
    args.samples.mkdir(parents=True, exist_ok=True)
    for name in args.shape:
        if not (args.samples / f"{name}.after").exists():
            record(name, args)
    files = [args.samples / f"{name}.{label}" for name in args.shape for label in ("before", "after")]
    return subprocess.run(
        [build.program("packing_bench"), ",".join(args.frame_kib), *files], check=False
    ).returncode


if __name__ == "__main__":
    arguments.run(main)
