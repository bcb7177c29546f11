"""Prints a package's bill of materials, as CycloneDX 1.5.

    python3 packaging/bill_of_materials.py BUILD_DIR PACKAGE

Nothing here lists a library. Ninja knows each header that the compiler read, the linker has written down each
file that it read, and dpkg or rpm knows whose those files are.
"""

import hashlib
import json
import os
import re
import subprocess
import sys
import uuid
from collections import defaultdict
from datetime import datetime, timezone
from pathlib import Path
from typing import Any
from urllib.parse import quote

Component = dict[str, Any]
CHECKOUT = Path(__file__).resolve().parents[1]


def output(*command: "str | Path", check: bool = True) -> str:
    environment = {**os.environ, "LC_ALL": "C"}
    return subprocess.run(command, capture_output=True, text=True, check=check, env=environment).stdout


def hashes(file: Path) -> list[dict[str, str]]:
    return [{"alg": "SHA-256", "content": hashlib.sha256(file.read_bytes()).hexdigest()}]


def inputs(build: Path, program: str) -> dict[Path, str]:
    """The files from outside the project that went into the program, and how each was used."""
    steps = output("ninja", "-C", build, "-t", "commands", program)
    objects = re.findall(r" -MT (\S+)", steps)
    headers = set(re.findall(r"^    (.+)", output("ninja", "-C", build, "-t", "deps", *objects), re.M))
    uses = dict.fromkeys(headers, "headers")
    needed = re.findall(r"\(NEEDED\).*\[(.+)\]", output("readelf", "--dynamic", build / program))
    for name in re.findall(r"^(/.+):$", (build / f"{program}.inputs").read_text(), re.M):
        if name.endswith((".a", ".o")):
            uses[name] = "static"
        elif Path(name).name.split(".so")[0] in [soname.split(".so")[0] for soname in needed]:
            uses[name] = "shared"
    files = {(build / name).resolve(): use for name, use in uses.items()}
    return {file: use for file, use in files.items() if not {CHECKOUT, build} & set(file.parents)}


def system_package(kind: str, name: str, version: str, architecture: str, source: str) -> Component:
    system = dict(re.findall(r'^(\w+)="?([^"\n]*)', Path("/etc/os-release").read_text(), re.M))
    distro = f"{system['ID']}-{system.get('VERSION_ID', 'unstable')}"
    qualifiers = f"arch={architecture}&distro={distro}&upstream={quote(source)}"
    purl = f"pkg:{kind}/{system['ID']}/{quote(name)}@{quote(version, safe=':')}?{qualifiers}"
    return {"type": "library", "name": name, "version": version, "purl": purl}


def debian_owners(files: list[Path]) -> dict[Path, Component]:
    # dpkg may know a file in /usr/lib by its older name, in /lib.
    names = {name: file for file in files for name in (str(file), str(file).removeprefix("/usr"))}
    found = re.findall(
        r"^([^\s,]+)(?:, \S+)*: (/.*)", output("dpkg-query", "--search", *names, check=False), re.M
    )
    form = "--showformat=${binary:Package} ${Package} ${Version} ${Architecture} ${source:Package}\n"
    packages = {}
    for line in output("dpkg-query", "--show", form, *{package for package, _ in found}).splitlines():
        package, name, *facts = line.split()
        packages[package] = system_package("deb", name, *facts)
        notice = Path("/usr/share/doc", name, "copyright")
        text = notice.read_text(errors="replace") if notice.exists() else ""
        if licence := re.search(r"^Files:\s+\*\n(?:.+\n)*?License: +(.+)", text, re.M):
            packages[package]["licenses"] = [{"license": {"name": licence[1]}}]
    return {names[name]: packages[package] for package, name in found}


def rpm_owners(files: list[Path]) -> dict[Path, Component]:
    form = "[%{FILENAMES}\t%{=LICENSE}\t%{=NAME}\t%{=VERSION}-%{=RELEASE}\t%{=ARCH}\t%{=SOURCERPM}\n]"
    names = {name: file for file in files for name in (str(file), str(file).removeprefix("/usr"))}
    owners = {}
    for line in output("rpm", "--query", "--all", "--queryformat", form).splitlines():
        name, licence, *facts = line.split("\t")
        if name in names:
            owners[names[name]] = system_package("rpm", *facts) | {
                "licenses": [{"license": {"name": licence}}]
            }
    return owners


def unpackaged(file: Path) -> Component:
    """A PostgreSQL names its version. Any other file can be identified only by its content."""
    for directory in file.parents:
        if (directory / "postgres.h").exists() and (config := directory / "pg_config.h").exists():
            version = re.findall(r'define PG_VERSION "([^ "]+)', config.read_text())[0]
            purl = f"pkg:generic/postgresql@{version}"
            return {"type": "library", "name": "postgresql", "version": version, "purl": purl}
    return {"type": "file", "name": file.name, "hashes": hashes(file)}


def components(uses: dict[Path, str]) -> list[Component]:
    owners = (debian_owners if Path("/etc/debian_version").exists() else rpm_owners)(list(uses))
    ways = defaultdict(set)
    for file, use in uses.items():
        ways[json.dumps(owners.get(file) or unpackaged(file))].add(use)
    listed = []
    for text in sorted(ways):
        component = json.loads(text)
        component["bom-ref"] = (
            component.get("purl") or f"{component['name']}:{component['hashes'][0]['content']}"
        )
        component["properties"] = [{"name": "pgdiode:use", "value": use} for use in sorted(ways[text])]
        listed.append(component)
    return listed


def bill(build: Path, package: Path) -> dict[str, Any]:
    program = "pgdiode-static" if package.name.startswith("pgdiode-static") else "pgdiode"
    version = re.findall(r"^CMAKE_PROJECT_VERSION:\w+=(.+)", (build / "CMakeCache.txt").read_text(), re.M)[0]
    listed = components(inputs(build, program))
    return {
        "bomFormat": "CycloneDX",
        "specVersion": "1.5",
        "serialNumber": uuid.uuid4().urn,
        "version": 1,
        "metadata": {
            "timestamp": datetime.now(timezone.utc).isoformat(timespec="seconds"),
            "component": {
                "type": "application",
                "bom-ref": package.name,
                "name": program,
                "version": version,
                "hashes": hashes(package),
                "licenses": [{"license": {"id": "Apache-2.0"}}],
            },
        },
        "components": listed,
        "dependencies": [{"ref": package.name, "dependsOn": [component["bom-ref"] for component in listed]}],
    }


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    if not Path(sys.argv[1], "build.ninja").exists():
        sys.exit("error: a bill of materials needs a build that was configured with -G Ninja")
    print(json.dumps(bill(Path(sys.argv[1]).resolve(), Path(sys.argv[2])), indent=2))
