"""Prints a history's table as JSON, as DuckDB and pyarrow read its directory. It runs in their own Python."""

import json
import sys

import duckdb
import pyarrow.parquet

directory, columns = sys.argv[1:]
rows = duckdb.execute(
    f"SELECT {columns} FROM read_parquet(?, union_by_name = true)", [f"{directory}/*.parquet"]
).fetchall()
assert pyarrow.parquet.ParquetDataset(directory).read(columns=[]).num_rows == len(rows)
json.dump([[None if value is None else str(value) for value in row] for row in rows], sys.stdout)
