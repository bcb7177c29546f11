"""Writes the nodes' configuration files. The standard library only reads TOML."""

import json
from typing import Any


def flatten(table: dict[str, Any], prefix: str = "") -> dict[str, Any]:
    """Turns nested tables into dotted keys."""
    flat = {}
    for key, value in table.items():
        flat.update(flatten(value, f"{prefix}{key}.") if isinstance(value, dict) else {prefix + key: value})
    return flat


def _value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_value(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return "[\n" + "".join(f"  {_value(table)},\n" for table in value) + "]"
    # JSON's strings, numbers, booleans and arrays are TOML's too, but for a bare DEL.
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")


def dumps(settings: dict[str, Any]) -> str:
    """`settings` has dotted keys. Those whose value is None are left out."""
    tables: dict[str, list[str]] = {"": []}
    for dotted, value in settings.items():
        if value is not None:
            table, _, key = dotted.rpartition(".")
            tables.setdefault(table, [f"\n[{table}]"]).append(f"{key} = {_value(value)}")
    return "".join(f"{line}\n" for lines in tables.values() for line in lines)
