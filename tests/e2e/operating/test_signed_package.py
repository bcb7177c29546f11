"""The manual's commands sign a package, and check it on a machine that has only the public key."""

import fcntl
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from machine import CHECKOUT, code_blocks


def shell(command, directory, home):
    environment = os.environ | {"GNUPGHOME": str(home)}
    return subprocess.run(
        ["bash", "-ec", command], cwd=directory, env=environment, capture_output=True, text=True
    )


def test_only_an_unchanged_package_under_the_right_key_passes(tmp_path, cleanup):
    sign, check = (text for kind, text in code_blocks("installing.md") if "gpg" in text)
    # The agent's socket needs a short path.
    builder, isolated = (Path(cleanup.enter_context(tempfile.TemporaryDirectory())) for _ in range(2))
    cleanup.callback(shell, "gpgconf --kill gpg-agent", tmp_path, builder)
    for name in "packages@utility.example", "other@elsewhere.example":
        shell(
            f"gpg --batch --passphrase '' --quick-gen-key {name} ed25519", tmp_path, builder
        ).check_returncode()
    (tmp_path / "scripts").symlink_to(CHECKOUT / "scripts")
    assert shell("scripts/package --sign nobody@utility.example", tmp_path, builder).returncode
    with open(CHECKOUT / "scripts/package") as script:
        fcntl.flock(script, fcntl.LOCK_EX)  # Every test builds it in the same place.
        signed = shell(sign, tmp_path, builder)
        assert signed.returncode == 0, signed.stderr
        built = Path(signed.stdout.strip())
        for file in built.parent.glob(built.name + "*"):
            shutil.copy(file, tmp_path)

    assert f"{built.name}: OK" in shell(check, tmp_path, isolated).stdout
    with (tmp_path / built.name).open("ab") as package:
        package.write(b"x")
    assert shell(check, tmp_path, isolated).returncode
    forge = f"sha256sum {built.name} > {built.name}.sha256"
    shell(forge, tmp_path, builder).check_returncode()
    assert shell(check, tmp_path, isolated).returncode
    resign = f"gpg --yes --local-user other@elsewhere.example --armor --detach-sign {built.name}.sha256"
    shell(resign, tmp_path, builder).check_returncode()
    assert shell(check, tmp_path, isolated).returncode
