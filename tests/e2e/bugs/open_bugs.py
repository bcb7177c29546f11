"""The tests here that are expected to fail, each with its bug. Delete the line with the fix."""

# flake8: noqa: E501

# These show at every run, so a pass is an error.
ALWAYS = {}

# These can be missed.
RACES = {}
