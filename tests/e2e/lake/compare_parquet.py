"""compare_parquet.py READER DIRECTORY: reads make_parquet_samples' files, and compares every value.

It runs in the Python that PGDIODE_PARQUET_PYTHON names. It prints the encodings and the count of values.
"""

import json
import sys
import uuid
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

TEXT = "text \u00e9.x"
# What each column must be to pyarrow and to DuckDB.
TYPES = {
    "bool": ("bool", "BOOLEAN"),
    "int16": ("int16", "SMALLINT"),
    "int32": ("int32", "INTEGER"),
    "int64": ("int64", "BIGINT"),
    "date": ("date32[day]", "DATE"),
    "timestamp": ("timestamp[us]", "TIMESTAMP"),
    "timestamptz": ("timestamp[us, tz=UTC]", "TIMESTAMP WITH TIME ZONE"),
    "decimal": ("decimal128(18, {scale})", "DECIMAL(18,{scale})"),
    "float": ("float", "FLOAT"),
    "double": ("double", "DOUBLE"),
    "wide decimal": ("decimal128(38, {scale})", "DECIMAL(38,{scale})"),
    "uuid": ("extension<arrow.uuid>", "UUID"),
    TEXT: ("string", "VARCHAR"),
    "bytes": ("binary", "BLOB"),
}


def as_stored(name, array):
    """The values in the form that the JSON files have."""
    if name in ("date", "float"):
        return array.view(pa.int32()).to_pylist()
    if name in ("timestamp", "timestamptz", "double"):
        return array.view(pa.int64()).to_pylist()
    if name.endswith("decimal"):
        array = array.view(pa.binary(16))
    convert = {
        "decimal": lambda value: int.from_bytes(value, "little", signed=True),
        "wide decimal": lambda value: value[::-1].hex(),
        "uuid": lambda value: uuid.UUID(str(value)).hex,
        TEXT: lambda value: value.encode().hex(),
        "bytes": bytes.hex,
    }.get(name, int)
    return [None if value is None else convert(value) for value in array.to_pylist()]


def read_with_pyarrow(path, columns):
    file = pq.ParquetFile(path)
    table = file.read()
    for index, (field, column) in enumerate(zip(table.schema, columns, strict=True)):
        assert str(field.type) == TYPES[field.name][0].format(**column), field
        assert int(field.metadata[b"PARQUET:field_id"]) == column["attnum"], field
        first = 0
        for group in map(file.metadata.row_group, range(file.num_row_groups)):
            check_statistics(group.column(index).statistics, column, first, first + group.num_rows)
            first += group.num_rows
    return table


def check_statistics(statistics, column, first, end):
    values = [value for value in column["values"][first:end] if value is not None]
    assert statistics.null_count == end - first - len(values), column["name"]
    if not values or column["name"] in ("float", "double", "wide decimal"):
        assert not statistics.has_min_max, column["name"]
        return
    bounds = [min(values), max(values)]
    if isinstance(values[0], str):
        bounds = [bytes.fromhex(bound) for bound in bounds]
        if max(map(len, bounds)) > 256:
            bounds = [None, None]
    found = [statistics.min_raw, statistics.max_raw] if statistics.has_min_max else [None, None]
    assert found == bounds, column["name"]


def read_with_duckdb(path, columns):
    relation = duckdb.read_parquet(str(path))
    for found, column in zip(relation.types, columns, strict=True):
        assert str(found) == TYPES[column["name"]][1].format(**column), found
        # DuckDB skips row groups by their bounds, so a wrong bound would lose rows here.
        if column["name"] in ("int32", "int64", TEXT) and column["values"]:
            value = column["values"][len(column["values"]) // 2]
            wanted = bytes.fromhex(value).decode() if isinstance(value, str) else value
            condition = "IS NULL" if value is None else "= $wanted"
            query = f'SELECT count(*), $wanted FROM read_parquet($path) WHERE "{column["name"]}" {condition}'
            count = duckdb.execute(query, {"path": str(path), "wanted": wanted}).fetchone()[0]
            assert count == column["values"].count(value), column["name"]
    return relation.to_arrow_table()


def main(reader, directory):
    duckdb.execute("SET threads = 1; SET autoinstall_known_extensions = false")
    read = {"pyarrow": read_with_pyarrow, "duckdb": read_with_duckdb}[reader]
    compared, encodings = 0, set()
    for path in sorted(Path(directory).glob("*.parquet")):
        print(path, file=sys.stderr)
        columns = json.loads(path.with_suffix(".json").read_text())
        table = read(path, columns)
        assert table.column_names == [column["name"] for column in columns]
        for array, column in zip(table.columns, columns):
            values = [value for chunk in array.chunks for value in as_stored(column["name"], chunk)]
            assert values == column["values"], column["name"]
            compared += len(values)
        footer = pq.read_metadata(path)
        for group in map(footer.row_group, range(footer.num_row_groups)):
            chunks = map(group.column, range(group.num_columns))
            encodings |= {(chunk.physical_type, chunk.encodings[1]) for chunk in chunks}
    print(json.dumps({"values": compared, "encodings": sorted(encodings)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
