import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]
SOUND = {
    "src/part.h": "#pragma once\nint Part();\n",
    "src/part.cc": '#include "part.h"\nint Part() { return 1; }\n',
}


@pytest.fixture
def project(tmp_path):
    """A small project that has passed once. Its "newer" clang-tidy notes each run in `runs`."""
    (tmp_path / "src").mkdir()
    for name, text in SOUND.items():
        (tmp_path / name).write_text(text)
    shutil.copy(CHECKOUT / ".clang-tidy", tmp_path)
    (tmp_path / "counted").write_text(
        '#!/bin/sh\n[ "$1" = --version ] || echo >>runs\nexec clang-tidy "$@"\n'
    )
    os.chmod(tmp_path / "counted", 0o755)
    configure(tmp_path, "")
    assert tidy(tmp_path).returncode == 0
    return tmp_path


def configure(project, flags):
    entries = [
        {"directory": str(project), "file": str(source), "command": f"c++ -std=c++20 {flags} -c {source}"}
        for source in project.glob("src/*.cc")
    ]
    (project / "compile_commands.json").write_text(json.dumps(entries))


def tidy(project, *arguments):
    command = [sys.executable, CHECKOUT / "tools/checks/tidy.py", "--fast=./counted", "--build=."]
    command += ["--cache=cache", "--jobs=1", *arguments, "src/part.cc"]
    return subprocess.run(command, cwd=project, capture_output=True, text=True)


def test_a_file_that_has_passed_is_not_checked_again(project):
    assert tidy(project).returncode == 0
    assert (project / "runs").read_text() == "\n"


@pytest.mark.parametrize(
    "file, fault, check",
    [
        ("src/part.cc", "int* Nothing() { return 0; }", "modernize-use-nullptr"),
        ("src/part.h", "class lower {};", "readability-identifier-naming"),
        ("src/part.cc", "int Read() { int* p = nullptr; return *p; }", "clang-analyzer-core.NullDereference"),
    ],
)
def test_a_new_fault_fails_every_time(project, file, fault, check):
    (project / file).write_text(SOUND[file] + fault)
    for _ in range(2):
        run = tidy(project)
        assert run.returncode == 1 and check in run.stdout


def test_new_flags_or_checks_are_applied(project):
    configure(project, "-DPart=")
    assert tidy(project).returncode == 1
    configure(project, "")
    (project / ".clang-tidy").write_text(
        "{Checks: modernize-use-trailing-return-type, WarningsAsErrors: '*'}"
    )
    assert tidy(project).returncode == 1


@pytest.mark.parametrize("said", ["a.cc:1:1: error: no [clang-diagnostic-error]", "a crash"])
def test_every_check_is_run_again_if_the_newer_clang_tidy_ends_early(project, said):
    (project / "counted").write_text(f'#!/bin/sh\necho "{said}"\n[ "$1" = --version ]\n')
    assert tidy(project).returncode == 0
    (project / "src/part.cc").write_text("int* Nothing() { return 0; }")
    assert "modernize-use-nullptr" in tidy(project).stdout


@pytest.mark.parametrize("fault", ["EXPECT_EQ(*none, 1);", "EXPECT_TRUE(Part()) << *none + 1;"])
def test_the_analyser_reaches_the_end_of_a_long_test(project, fault):
    earlier = "EXPECT_EQ(Part(), 1); ASSERT_TRUE(Part());" * 30
    (project / "src/part.cc").write_text(
        f"#include <gtest/gtest.h>\nint Part();\nTEST(A, B) {{ int* none = nullptr; {earlier} {fault} }}"
    )
    (project / ".clang-tidy").write_text("{Checks: 'clang-analyzer-core.*', WarningsAsErrors: '*'}")
    assert "clang-analyzer-core.N" in tidy(project).stdout


def test_only_the_analyser_spares_tests_and_only_when_asked(project):
    fault = "int Read() { int* p = nullptr; return *p; }"
    (project / "src/part_test.cc").write_text(fault)
    configure(project, "")
    assert tidy(project, "--spare-tests", "src/part_test.cc").returncode == 0
    assert "core.NullDereference" in tidy(project, "src/part_test.cc").stdout
    (project / "src/part_test.cc").write_text("int* Nothing() { return 0; }")
    (project / "src/part.cc").write_text(fault)
    said = tidy(project, "--spare-tests", "src/part_test.cc").stdout
    assert "core.NullDereference" in said and "modernize-use-nullptr" in said


def test_a_finding_that_has_been_overruled_excuses_no_other(project):
    stricter = 'echo "part.h:1:1: error: new [modernize-use-nullptr]"; clang-tidy "$@"; [ "$1" = --version ]'
    (project / "counted").write_text(f"#!/bin/sh\n{stricter}\n")
    (project / "src/first.cc").write_text("int First() { return 1; }")
    (project / "src/second.cc").write_text("int* Nothing() { return 0; }")
    configure(project, "")
    said = tidy(project, "src/first.cc", "src/second.cc").stdout
    assert [line for line in said.splitlines() if "failed on" in line] == [
        "clang-tidy failed on src/second.cc"
    ]
