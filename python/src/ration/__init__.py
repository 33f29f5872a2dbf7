"""Client for Ration: noisy statistics as pandas frames, each charged exactly once."""

from ration.client import Client, new_id
from ration.errors import NotAnsweredError, RationError, RefusedError, UnavailableError
from ration.replies import Job, Offer, Quote, Reason

__all__ = [
    "Client",
    "Job",
    "NotAnsweredError",
    "Offer",
    "Quote",
    "RationError",
    "Reason",
    "RefusedError",
    "UnavailableError",
    "new_id",
]
