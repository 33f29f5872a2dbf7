"""A disk that can lose its power: ext4 in a file, which gets only what ext4 has written out.

It needs root. Mounts are private to this process and its children, so they end with them.
"""

import ctypes
import os
import subprocess
from pathlib import Path
from typing import Any

CLONE_NEWNS = 0x20000


def run(*words: Any) -> None:
    subprocess.run(words, check=True)


def make_mounts_private() -> None:
    """Call it before any thread starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(f"power cuts need root: {os.strerror(ctypes.get_errno())}")
    run("mount", "--make-rprivate", "/")


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder, self.image = folder, folder.with_suffix(".image")
        run("truncate", "--size=4G", self.image)
        run("mkfs.ext4", "-q", "-E", "lazy_journal_init", self.image)
        self._mount()

    def _mount(self) -> None:
        # So ext4 commits only when it is asked to, and does not sync a file because it is renamed.
        run("mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", self.image, self.folder)

    def sync(self) -> None:
        run("sync", "--file-system", self.folder)

    def cut_power(self) -> None:
        """Drops every write that was not synced. Nothing may be using the disk."""
        written = self.image.with_suffix(".written")
        run("cp", "--sparse=always", self.image, written)
        self.unmount()
        written.replace(self.image)
        self._mount()

    def unmount(self) -> None:
        run("umount", self.folder)

    def prove(self) -> None:
        """Fails unless a power cut keeps a synced write, and drops a later one."""
        path = self.folder / "proof"
        with path.open("wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file)
            file.write(b", and not synced")
        self.cut_power()
        if (kept := path.read_text()) != "synced":
            raise RuntimeError(f"a power cut left {kept!r}")
        path.unlink()
