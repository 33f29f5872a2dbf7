"""The ways in which a call can fail."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ration.replies import Offer, Reason


class RationError(Exception):
    """A failure with a stated reason, and perhaps an offer of what would run instead."""

    def __init__(self, reason: Reason, offer: Offer | None = None) -> None:
        super().__init__(reason, offer)
        self.reason = reason
        self.offer = offer

    def __str__(self) -> str:
        return self.reason.message


class RefusedError(RationError):
    """The request was refused. Nothing was charged for it.

    is_verdict is set if the ledger itself has ruled on the job's ID.
    """

    def __init__(self, reason: Reason, offer: Offer | None = None, *, is_verdict: bool = False) -> None:
        super().__init__(reason, offer)
        self.is_verdict = is_verdict


class NotAnsweredError(RationError):
    """The job has no answer: it is waiting, or has ended without one, or its answer is no longer kept."""


class UnavailableError(RationError):
    """No node gave a definite reply in time, none could be trusted, or one refused only a job's retry.

    For a job, a note says whether it was sent. If so it may have been charged, and running it again
    under the same ID gets its answer for free.
    """
