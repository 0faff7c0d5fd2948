"""The blocking interface. Each class passes its calls to its counterpart in epochkv.aio, on a thread of the package."""

from .client import Client
from .handles import Cache, LeaderObserver, Lease, Session, Watch

__all__ = ["Cache", "Client", "LeaderObserver", "Lease", "Session", "Watch"]
