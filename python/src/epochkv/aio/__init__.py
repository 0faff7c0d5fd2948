"""The client for asyncio. Its results, errors, Transaction and load_tls are those of the package epochkv."""

from ._cache import Cache
from ._client import Client
from ._lease import Lease, Session
from ._watch import LeaderObserver, Watch

__all__ = ["Cache", "Client", "LeaderObserver", "Lease", "Session", "Watch"]
