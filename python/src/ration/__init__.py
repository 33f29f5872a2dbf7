"""Client for Ration: noisy statistics as pandas frames, each charged exactly once."""

from ration.client import Client, new_id
from ration.errors import NotAnsweredError, RationError, RefusedError, UnavailableError
from ration.replies import Job, Offer, Price, Quote, Reason, Slice, WideCharge

__all__ = [
    "Client",
    "Job",
    "NotAnsweredError",
    "Offer",
    "Price",
    "Quote",
    "RationError",
    "Reason",
    "RefusedError",
    "Slice",
    "UnavailableError",
    "WideCharge",
    "new_id",
]
