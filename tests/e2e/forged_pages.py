"""Damage that neither a page's checksum nor its LSN shows."""

import itertools
import struct
from pathlib import Path

from files_tools import PAGE, overwrite

# Of storage/checksum_impl.h, one for each column of words.
CHECKSUM_SEEDS = (
    "5B1F36E9 B8525960 02AB50AA 1DE66D2A 79FF467A 9BB9F8A3 217E7CD2 83E13D2C "
    "F8D4474F E39EB970 42C6AE16 993216FA 7B093B5D 98DAFF3C F718902A 0B1C9CDB "
    "E58F764B 187636BC 5D7B3BB1 E73DE7DE 92BEC979 CCA6C0B2 304A0979 85AA43D4 "
    "783125BB 6CA8EAA2 E407EAC6 4B5CFC3E 9FBF8C76 15CA20BE F2CA9FD3 959BD756 "
)


def forge_first_page(path: Path, other: bytes) -> None:
    forge_page(path, 0, other)


def forge_page(path: Path, block: int, other: bytes) -> None:
    """Puts the rows of `other` under the page's LSN and checksum, as one rot in 65,000 would."""

    def mix(total: int, words: list[int]) -> int:
        for word in (*words, 0, 0):
            total = ((total ^ word) * 16777619 ^ (total ^ word) >> 17) & 0xFFFFFFFF
        return total

    head = path.read_bytes()[block * PAGE :][:16]
    words = struct.unpack("=2048I", head[:8] + bytes(2) + head[10:] + other[16:PAGE])
    seeds = [int(seed, 16) for seed in CHECKSUM_SEEDS.split()]
    free = 5  # pd_prune_xid, which no standby reads.
    others = block
    for column in set(range(32)) - {free}:
        others ^= mix(seeds[column], [*words[column::32]])
    (wanted,) = struct.unpack_from("=H", head, 8)
    rest = words[free + 32 :: 32]
    found = next(
        n for n in itertools.count() if (others ^ mix(seeds[free], [n, *rest])) % 65535 + 1 == wanted
    )
    overwrite(path, block * PAGE, head + other[16:20] + struct.pack("=I", found) + other[24:PAGE])
