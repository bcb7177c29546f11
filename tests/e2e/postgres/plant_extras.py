"""Libraries, extensions and locales that the plant has and the mirrors, on the same machine, lack."""

import shutil
import subprocess
from pathlib import Path

import pytest

from lab import Primary

LOCALE = "xx_XX.utf8"


def _installed(primary: Primary, what: str) -> Path:
    return Path(primary.value("SELECT setting FROM pg_config WHERE name = %s", what))


def _library(primary: Primary, name: str) -> Path:
    primary.configure({"dynamic_library_path": f"$libdir:{primary.home}"})
    return primary.home / f"{name}.so"


def add_library(primary: Primary, name: str) -> None:
    """One that does nothing. The plant finds it from its next start."""
    shutil.copy(_installed(primary, "PKGLIBDIR") / "auto_explain.so", _library(primary, name))


def compile_library(primary: Primary, name: str, source: str) -> None:
    headers = _installed(primary, "INCLUDEDIR-SERVER")
    if not (headers / "fmgr.h").exists() or not shutil.which("cc"):
        pytest.skip("it needs a compiler and the server's headers")
    (primary.home / "xlocale.h").touch()  # A build for an old C library asks for it.
    includes = [f"-I{path}" for path in (headers, _installed(primary, "INCLUDEDIR"), primary.home)]
    command = ["cc", *includes, "-shared", "-fPIC", "-xc", "-", "-o", str(_library(primary, name))]
    subprocess.run(command, input=source, text=True, check=True)


def as_extension(name: str, version: str) -> str:
    """SQL that leaves the catalog as CREATE or ALTER EXTENSION would, since both sides share the scripts."""
    return f"UPDATE pg_extension SET extname = '{name}', extversion = '{version}' WHERE extname = 'hstore'"


def add_locale(primary: Primary, monkeypatch: pytest.MonkeyPatch) -> None:
    """Restarts the primary with LOCALE."""
    shutil.copytree("/usr/lib/locale/C.utf8", primary.home / LOCALE)
    command = ["env", f"LOCPATH={primary.home}", *primary.command()]
    monkeypatch.setattr(primary, "command", lambda: command)
    primary.restart()
