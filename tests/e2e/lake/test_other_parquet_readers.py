"""Our Parquet writer, against readers that share no code with it."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from lab.build import program

PYTHON = os.environ.get("PGDIODE_PARQUET_PYTHON")
# The encodings that the writer may choose for each physical type. The samples must show them all.
ENCODINGS = {
    "BOOLEAN": ["PLAIN"],
    "INT32": ["PLAIN", "RLE_DICTIONARY", "DELTA_BINARY_PACKED"],
    "INT64": ["PLAIN", "RLE_DICTIONARY", "DELTA_BINARY_PACKED"],
    "FLOAT": ["PLAIN", "RLE_DICTIONARY", "BYTE_STREAM_SPLIT"],
    "DOUBLE": ["PLAIN", "RLE_DICTIONARY", "BYTE_STREAM_SPLIT"],
    "BYTE_ARRAY": ["PLAIN", "RLE_DICTIONARY"],
    "FIXED_LEN_BYTE_ARRAY": ["PLAIN", "RLE_DICTIONARY"],
}


@pytest.mark.skipif(
    not PYTHON, reason="Debian has no pyarrow or DuckDB. Set PGDIODE_PARQUET_PYTHON to a Python with both"
)
@pytest.mark.parametrize("reader", ["pyarrow", "duckdb"])
def test_every_value_reads_the_same(reader, tmp_path):
    subprocess.run([program("make_parquet_samples"), tmp_path], check=True)
    written = [column for path in tmp_path.glob("*.json") for column in json.loads(path.read_text())]

    script = Path(__file__).with_name("compare_parquet.py")
    seen = json.loads(subprocess.check_output([PYTHON, "-I", script, reader, tmp_path]))

    assert seen["values"] == sum(len(column["values"]) for column in written)
    assert seen["encodings"] == sorted([kind, each] for kind in ENCODINGS for each in ENCODINGS[kind])
