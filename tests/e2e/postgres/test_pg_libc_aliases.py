"""The library that a mirror preloads replaces functions of the C library, under every name that they have.

A server that was built with Meson or _FORTIFY_SOURCE calls readdir64() or __read_chk(), and would otherwise
bypass the plant's time zones or the checks of pages.
"""

import re
import subprocess
from pathlib import Path

import pytest

from lab import build

pytestmark = pytest.mark.three_versions


def symbols(file, which):
    listed = subprocess.check_output(["nm", "--dynamic", "--format=just-symbols", which, file], text=True)
    return {name.partition("@")[0] for name in listed.split()}


def plain(name):
    return re.sub(r"^_+(IO_|libc_)?|(64|_chk|_2|_nocancel|_time64|(?<=v)2|(?<=64)v2)+$", "", name)


def missed(names):
    replaced = symbols(build.program("pgdiode-shim.so"), "--defined-only")
    assert {"open", "pread", "readdir"} <= replaced
    functions = set(map(plain, replaced))
    return sorted(name for name in names - replaced if plain(name) in functions)


@pytest.mark.every_version
def test_the_server_imports_no_alias_that_is_not_replaced(pg_bin):
    assert missed(symbols(Path(pg_bin, "postgres"), "--undefined-only")) == []


def test_each_name_that_the_headers_of_libc_can_substitute_is_replaced(pg_bin):
    libraries = subprocess.check_output(["ldd", Path(pg_bin, "postgres")], text=True)
    exported = symbols(re.search(r"=> (\S+/libc\.so\.6)", libraries)[1], "--defined-only")
    substitutes = {name for name in exported if re.fullmatch(r"[a-z]+64|__\w+_(chk|2)", name)}
    assert "readdir64" in substitutes
    assert missed(substitutes) == []
